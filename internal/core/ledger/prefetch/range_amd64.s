//go:build !purego

#include "textflag.h"

// func prefetchRange(address unsafe.Pointer, byteCount uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	LEAQ -1(AX)(BX*1), BX

	// The number of iterations depends only on byteCount, so the branch is predictable. Prefetching into the level 2
	// cache stalls less than into level 1 (journal/transfer-cost.md).
nextLine:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JLS        nextLine
	PREFETCHT1 (BX)
	RET
