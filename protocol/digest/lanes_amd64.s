//go:build !purego

#include "go_asm.h"

// SHA-256 of 16 messages, one per 32-bit lane.
//
// Z0-Z7    working variables a to h     R8  *constantTable
// Z8-Z13   temporaries                  R9  the constants of the current 16 rounds
// Z15      byte swap indexes            DI  digests
// Z16-Z31  message schedule

#define XOR3     $0x96
#define CHOOSE   $0xCA
#define MAJORITY $0xE8

// ROUND leaves the next a in d and the next e in h. Computing e first, and a from it, takes one more
// instruction than the textbook form but shortens the dependency chain from four instructions to three.
#define ROUND(a, b, c, d, e, f, g, h, round) \
	VPADDD.BCST (4*round)(R9), h, h; \
	VPADDD d, h, h; \
	VPRORD $6, e, Z8; \
	VPRORD $11, e, Z9; \
	VPRORD $25, e, Z10; \
	VMOVDQA32 e, Z11; \
	VPTERNLOGD CHOOSE, g, f, Z11; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD Z11, h, h; \
	VPADDD Z8, h, h; \
	VPRORD $2, a, Z8; \
	VPRORD $13, a, Z9; \
	VPRORD $22, a, Z10; \
	VMOVDQA32 a, Z11; \
	VPTERNLOGD MAJORITY, c, b, Z11; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPSUBD d, h, d; \
	VPADDD Z11, d, d; \
	VPADDD Z8, d, d

#define WORD_ROUND(a, b, c, d, e, f, g, h, round, word) \
	VPADDD word, h, h; \
	ROUND(a, b, c, d, e, f, g, h, round)

// EXPAND replaces word, w[t], by w[t+16], given w[t+1], w[t+9] and w[t+14].
#define EXPAND(word, word1, word9, word14) \
	VPRORD $7, word1, Z8; \
	VPRORD $18, word1, Z9; \
	VPSRLD $3, word1, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD word9, word, word; \
	VPADDD Z8, word, word; \
	VPRORD $17, word14, Z8; \
	VPRORD $19, word14, Z9; \
	VPSRLD $10, word14, Z10; \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD Z8, word, word

#define EXPANDING_ROUNDS \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 0, Z16); EXPAND(Z16, Z17, Z25, Z30); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 1, Z17); EXPAND(Z17, Z18, Z26, Z31); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 2, Z18); EXPAND(Z18, Z19, Z27, Z16); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 3, Z19); EXPAND(Z19, Z20, Z28, Z17); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 4, Z20); EXPAND(Z20, Z21, Z29, Z18); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 5, Z21); EXPAND(Z21, Z22, Z30, Z19); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 6, Z22); EXPAND(Z22, Z23, Z31, Z20); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 7, Z23); EXPAND(Z23, Z24, Z16, Z21); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 8, Z24); EXPAND(Z24, Z25, Z17, Z22); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 9, Z25); EXPAND(Z25, Z26, Z18, Z23); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 10, Z26); EXPAND(Z26, Z27, Z19, Z24); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 11, Z27); EXPAND(Z27, Z28, Z20, Z25); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 12, Z28); EXPAND(Z28, Z29, Z21, Z26); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 13, Z29); EXPAND(Z29, Z30, Z22, Z27); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 14, Z30); EXPAND(Z30, Z31, Z23, Z28); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 15, Z31); EXPAND(Z31, Z16, Z24, Z29)

#define FINAL_ROUNDS \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 0, Z16); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 1, Z17); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 2, Z18); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 3, Z19); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 4, Z20); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 5, Z21); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 6, Z22); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 7, Z23); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 8, Z24); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 9, Z25); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 10, Z26); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 11, Z27); \
	WORD_ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 12, Z28); \
	WORD_ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 13, Z29); \
	WORD_ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 14, Z30); \
	WORD_ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 15, Z31)

// COMPRESS runs the 64 rounds of one block. label names its loop.
#define COMPRESS(label) \
	LEAQ constantTable_roundConstants(R8), R9; \
	MOVQ $3, AX; \
label: \
	EXPANDING_ROUNDS; \
	ADDQ $64, R9; \
	DECQ AX; \
	JNZ label; \
	FINAL_ROUNDS

#define LOAD_STAGE(stage) \
	VMOVDQU32 (constantTable_transposeIndexes+128*stage)(R8), Z12; \
	VMOVDQU32 (constantTable_transposeIndexes+128*stage+64)(R8), Z13

#define EXCHANGE(low, high) \
	VMOVDQA32 low, Z8; \
	VPERMT2D high, Z12, low; \
	VPERMT2D Z8, Z13, high

// TRANSPOSE_BLOCKS turns one block per register into one word of every block per register.
#define TRANSPOSE_BLOCKS \
	LOAD_STAGE(0); \
	EXCHANGE(Z16, Z17); EXCHANGE(Z18, Z19); EXCHANGE(Z20, Z21); EXCHANGE(Z22, Z23); \
	EXCHANGE(Z24, Z25); EXCHANGE(Z26, Z27); EXCHANGE(Z28, Z29); EXCHANGE(Z30, Z31); \
	LOAD_STAGE(1); \
	EXCHANGE(Z16, Z18); EXCHANGE(Z17, Z19); EXCHANGE(Z20, Z22); EXCHANGE(Z21, Z23); \
	EXCHANGE(Z24, Z26); EXCHANGE(Z25, Z27); EXCHANGE(Z28, Z30); EXCHANGE(Z29, Z31); \
	LOAD_STAGE(2); \
	EXCHANGE(Z16, Z20); EXCHANGE(Z17, Z21); EXCHANGE(Z18, Z22); EXCHANGE(Z19, Z23); \
	EXCHANGE(Z24, Z28); EXCHANGE(Z25, Z29); EXCHANGE(Z26, Z30); EXCHANGE(Z27, Z31); \
	LOAD_STAGE(3); \
	EXCHANGE(Z16, Z24); EXCHANGE(Z17, Z25); EXCHANGE(Z18, Z26); EXCHANGE(Z19, Z27); \
	EXCHANGE(Z20, Z28); EXCHANGE(Z21, Z29); EXCHANGE(Z22, Z30); EXCHANGE(Z23, Z31)

// EACH_WORD and EACH_VARIABLE apply a macro to each index and register.
#define EACH_WORD(apply) \
	apply(0, Z16); apply(1, Z17); apply(2, Z18); apply(3, Z19); \
	apply(4, Z20); apply(5, Z21); apply(6, Z22); apply(7, Z23); \
	apply(8, Z24); apply(9, Z25); apply(10, Z26); apply(11, Z27); \
	apply(12, Z28); apply(13, Z29); apply(14, Z30); apply(15, Z31)

#define EACH_VARIABLE(apply) \
	apply(0, Z0); apply(1, Z1); apply(2, Z2); apply(3, Z3); \
	apply(4, Z4); apply(5, Z5); apply(6, Z6); apply(7, Z7)

#define INITIALIZE(index, variable) VPBROADCASTD (constantTable_initialState+4*index)(R8), variable
#define ADD_INITIAL(index, variable) VPADDD.BCST (constantTable_initialState+4*index)(R8), variable, variable
#define SAVE(index, variable) VMOVDQU32 variable, (64*index)(SP)
#define ADD_SAVED(index, variable) VPADDD (64*index)(SP), variable, variable

#define STORE_TWO_DIGESTS(index, variable) \
	VPSHUFB Z15, variable, variable; \
	VEXTRACTI64X4 $0, variable, (32*index)(DI); \
	VEXTRACTI64X4 $1, variable, (32*index+256)(DI)

// STORE_DIGESTS transposes the state so that register i holds the digests of the lanes i and i+8, and applies store to each.
#define STORE_DIGESTS(store) \
	LOAD_STAGE(0); \
	EXCHANGE(Z0, Z1); EXCHANGE(Z2, Z3); EXCHANGE(Z4, Z5); EXCHANGE(Z6, Z7); \
	LOAD_STAGE(1); \
	EXCHANGE(Z0, Z2); EXCHANGE(Z1, Z3); EXCHANGE(Z4, Z6); EXCHANGE(Z5, Z7); \
	LOAD_STAGE(2); \
	EXCHANGE(Z0, Z4); EXCHANGE(Z1, Z5); EXCHANGE(Z2, Z6); EXCHANGE(Z3, Z7); \
	EACH_VARIABLE(store)

// COMPRESS_PADDING adds the block that pads a message of 64 bytes. label names its loop.
#define COMPRESS_PADDING(label) \
	EACH_VARIABLE(SAVE); \
	LEAQ constantTable_paddingRounds(R8), R9; \
	MOVQ $16, AX; \
label: \
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, 0); \
	ROUND(Z3, Z0, Z1, Z2, Z7, Z4, Z5, Z6, 1); \
	ROUND(Z2, Z3, Z0, Z1, Z6, Z7, Z4, Z5, 2); \
	ROUND(Z1, Z2, Z3, Z0, Z5, Z6, Z7, Z4, 3); \
	ADDQ $16, R9; \
	DECQ AX; \
	JNZ label; \
	EACH_VARIABLE(ADD_SAVED)

#define LOAD_PAIR(lane, block) \
	VMOVDQU32 (64*lane)(SI), block; \
	VPSHUFB Z15, block, block

// func sumPairGroups(digests, messages unsafe.Pointer, groupCount int, constants *constantTable)
TEXT ·sumPairGroups(SB), 0, $512-32
	MOVQ      digests+0(FP), DI
	MOVQ      messages+8(FP), SI
	MOVQ      groupCount+16(FP), CX
	MOVQ      constants+24(FP), R8
	VMOVDQU32 constantTable_byteSwapIndexes(R8), Z15

group:
	EACH_WORD(LOAD_PAIR)
	TRANSPOSE_BLOCKS
	EACH_VARIABLE(INITIALIZE)
	COMPRESS(rounds)
	EACH_VARIABLE(ADD_INITIAL)
	COMPRESS_PADDING(padding)
	STORE_DIGESTS(STORE_TWO_DIGESTS)
	ADDQ $1024, SI
	ADDQ $512, DI
	DECQ CX
	JNZ  group
	VZEROUPPER
	RET

// STORE_MASKS stores the byte masks of 8 lanes, given their numbers of remaining bytes in Z9 and ones in Z10.
#define STORE_MASKS(half) \
	VEXTRACTI64X4 $half, Z9, Y8; \
	VPMOVZXDQ Y8, Z8; \
	VPSLLVQ Z8, Z10, Z8; \
	VPXORQ Z10, Z8, Z8; \
	VMOVDQU64 Z8, (512+64*half)(SP)

// LOAD_MESSAGE loads the block at offset DX of a lane's slice, with zeros beyond the slice's end.
#define LOAD_MESSAGE(lane, block) \
	KMOVQ (512+8*lane)(SP), K1; \
	MOVQ (24*lane)(SI), AX; \
	VMOVDQU8.Z (AX)(DX*1), K1, block; \
	VPSHUFB Z15, block, block

// ADD_END_MARKER sets the bit after the message. Z9 holds the bits that remain at this word, and a
// shift by a negative count or by 32 or more yields zero.
#define ADD_END_MARKER(index, word) \
	VPSRLVD Z9, Z10, Z8; \
	VPORD Z8, word, word; \
	VPSUBD Z11, Z9, Z9

#define CLEAR_FINISHED(index, variable) VMOVDQA32.Z variable, K2, variable

#define BROADCAST(value, register) \
	MOVL value, AX; \
	VPBROADCASTD AX, register

// func sumMessageGroup(digests unsafe.Pointer, messages *[16][]byte, lengths *[16]uint32, blockCount int, constants *constantTable)
TEXT ·sumMessageGroup(SB), 0, $640-40
	MOVQ      digests+0(FP), DI
	MOVQ      messages+8(FP), SI
	MOVQ      lengths+16(FP), BX
	MOVQ      blockCount+24(FP), CX
	MOVQ      constants+32(FP), R8
	VMOVDQU32 constantTable_byteSwapIndexes(R8), Z15
	VMOVDQU32 (BX), Z14 // The bytes from offset DX on; negative past a message's end.
	XORQ      DX, DX
	EACH_VARIABLE(INITIALIZE)

block:
	VPXORD  Z9, Z9, Z9
	VPMAXSD Z14, Z9, Z9
	BROADCAST($-1, Z10)
	STORE_MASKS(0)
	STORE_MASKS(1)
	EACH_WORD(LOAD_MESSAGE)
	TRANSPOSE_BLOCKS
	VPSLLD  $3, Z14, Z9
	BROADCAST($0x80000000, Z10)
	BROADCAST($32, Z11)
	EACH_WORD(ADD_END_MARKER)

	// A lane's last block, which ends with the length in bits, has -8 to 55 remaining bytes.
	BROADCAST($-8, Z8)
	VPCMPD $5, Z8, Z14, K2 // Z14 >= -8: the lane is not finished.
	BROADCAST($56, Z8)
	VPCMPD $1, Z8, Z14, K1 // Z14 < 56
	VPSLLD $3, (BX), K1, Z31

	EACH_VARIABLE(SAVE)
	COMPRESS(rounds)
	EACH_VARIABLE(CLEAR_FINISHED)
	EACH_VARIABLE(ADD_SAVED)
	BROADCAST($64, Z8)
	VPSUBD Z8, Z14, Z14
	ADDQ   $64, DX
	DECQ   CX
	JNZ    block

	STORE_DIGESTS(STORE_TWO_DIGESTS)
	VZEROUPPER
	RET

// LOAD_JOB loads the block at offset DX of a lane's job. If it has none, it loads the last one and leaves the lane's bit of R10 clear.
// R12 becomes the highest offset of a last block.
#define LOAD_JOB(lane, block) \
	MOVQ (Job__size*lane+Job_lastOffset)(SI), AX; \
	CMPQ AX, R12; \
	CMOVQGT AX, R12; \
	LEAL (1<<lane)(R10), R11; \
	CMPQ DX, AX; \
	CMOVQLE DX, AX; \
	CMOVLLE R11, R10; \
	ADDQ (Job__size*lane+Job_message)(SI), AX; \
	VMOVDQU32 (AX), block; \
	VPSHUFB Z15, block, block

#define PREFETCH_DIGEST(lane, unused) \
	MOVQ (Job__size*lane+Job_digest)(SI), AX; \
	PREFETCHT0 (AX)

#define STORE_TWO_JOBS(index, variable) \
	VPSHUFB Z15, variable, variable; \
	MOVQ (Job__size*index+Job_digest)(SI), AX; \
	VEXTRACTI64X4 $0, variable, (AX); \
	MOVQ (Job__size*(index+8)+Job_digest)(SI), AX; \
	VEXTRACTI64X4 $1, variable, (AX)

// func runJobGroups(jobs *Job, groupCount int, arePairs bool, constants *constantTable)
TEXT ·runJobGroups(SB), 0, $512-32
	MOVQ      jobs+0(FP), SI
	MOVQ      groupCount+8(FP), CX
	MOVBLZX   arePairs+16(FP), BX
	MOVQ      constants+24(FP), R8
	VMOVDQU32 constantTable_byteSwapIndexes(R8), Z15

group:
	XORQ DX, DX
	XORQ R12, R12
	EACH_VARIABLE(INITIALIZE)

block:
	XORL  R10, R10
	EACH_WORD(LOAD_JOB)
	KMOVW R10, K2
	TRANSPOSE_BLOCKS
	TESTQ DX, DX
	JNE   compress
	EACH_WORD(PREFETCH_DIGEST)

compress:
	EACH_VARIABLE(SAVE)
	COMPRESS(rounds)
	EACH_VARIABLE(CLEAR_FINISHED)
	EACH_VARIABLE(ADD_SAVED)
	ADDQ $64, DX
	CMPQ DX, R12
	JLE  block

	TESTQ BX, BX
	JEQ   store
	COMPRESS_PADDING(padding)

store:
	STORE_DIGESTS(STORE_TWO_JOBS)
	ADDQ $(16*Job__size), SI
	DECQ CX
	JNZ  group
	VZEROUPPER
	RET
