package fleet

import "math/rand/v2"

// RandomTurns returns the named nodes of the whole cluster, or all, in an order
// that depends on seed alone. Those of other hosts are nil.
func (p *Plan) RandomTurns(names []string, seed uint64) ([]*Node, error) {
	nodes, err := p.named(names)
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for i, n := range nodes {
		if n.elsewhere() {
			nodes[i] = nil
		}
	}
	return nodes, err
}
