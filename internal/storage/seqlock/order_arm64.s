#include "textflag.h"

TEXT ·orderWrites(SB), NOSPLIT, $0-0
	DMB $0xa // ISHST
	RET

TEXT ·orderReads(SB), NOSPLIT, $0-0
	DMB $0x9 // ISHLD
	RET
