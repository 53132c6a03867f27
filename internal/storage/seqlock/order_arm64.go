package seqlock

func orderWrites()
func orderReads()
