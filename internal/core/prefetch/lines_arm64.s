#include "textflag.h"

// func lines(p unsafe.Pointer, offset, bytes uintptr)
TEXT ·lines(SB), NOSPLIT, $0-24
	MOVD p+0(FP), R0
	MOVD offset+8(FP), R1
	MOVD bytes+16(FP), R2
	ADD  R1, R0
	ADD  R0, R2
	AND  $-64, R0

next:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R2, R0
	BLO  next
	RET
