//go:build !purego

#include "textflag.h"

// func prefetchRanges(addresses unsafe.Pointer, count int, byteCount uintptr)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-24
	MOVD addresses+0(FP), R2
	MOVD count+8(FP), R3
	MOVD byteCount+16(FP), R4
	SUB  $1, R4

nextRange:
	MOVD.P 8(R2), R0
	ADD    R4, R0, R1

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLS  nextLine
	PRFM (R1), PLDL1KEEP
	SUB  $1, R3
	CBNZ R3, nextRange
	RET
