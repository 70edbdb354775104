#include "textflag.h"

// func lines(p unsafe.Pointer, offset, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-24
	MOVQ p+0(FP), AX
	ADDQ offset+8(FP), AX
	MOVQ bytes+16(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        next
	RET
