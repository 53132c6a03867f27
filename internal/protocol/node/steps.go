package node

// SetSteps gives copies and backlogs the steps that they have in another Tuning.
func (n *spacing) SetSteps(t *Tuning) {
	n.tuned.CopyBytes, n.tuned.BacklogStep = t.CopyBytes, t.BacklogStep
	n.env.Tuning.CopyBytes, n.env.Tuning.BacklogStep = t.CopyBytes, t.BacklogStep
}
