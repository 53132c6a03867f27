package keycmd

// EncodeTransaction appends one command that runs several, each from Encode, as EXEC does.
func EncodeTransaction(dst []byte, commands [][]byte) ([]byte, error) {
	return appendArgs(append(dst, codeTransaction), len(dst), commands)
}

func (r *Runner) transaction(body []byte) {
	commands, ok := splitItems(nil, body)
	if !ok {
		r.broken = errDamaged
		return
	}
	start := len(r.out)
	r.out = r.out.Array(len(commands))
	for _, command := range commands {
		if r.broken != nil || len(r.out)-start > MaxReplyBytes {
			return
		}
		r.runOne(command)
	}
}
