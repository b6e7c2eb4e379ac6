//go:build !purego

#include "textflag.h"

// func prefetchRanges(addresses unsafe.Pointer, count int, byteCount uintptr)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-24
	MOVQ addresses+0(FP), SI
	MOVQ count+8(FP), CX
	MOVQ byteCount+16(FP), DX

nextRange:
	MOVQ (SI), AX
	LEAQ -1(AX)(DX*1), BX

	// The number of iterations depends only on byteCount, so the branch is predictable. After a prefetch into the level 2
	// cache, a busy processor still misses on the load (journal/pipelined-execution.md).
nextLine:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JLS        nextLine
	PREFETCHT0 (BX)
	ADDQ       $8, SI
	DECQ       CX
	JNE        nextRange
	RET
