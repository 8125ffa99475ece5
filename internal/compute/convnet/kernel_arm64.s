#include "go_asm.h"
#include "textflag.h"

// The Go assembler has no mnemonics for these vector instructions. The arguments are register numbers.
#define ENCODE(opcode, m, n, d) WORD $(opcode | (m)<<16 | (n)<<5 | (d))
#define SDOT(m, n, d) ENCODE(0x4e809400, m, n, d)
#define SMULL_LOW(m, n, d) ENCODE(0x0e20c000, m, n, d)
#define SMULL_HIGH(m, n, d) ENCODE(0x4e20c000, m, n, d)
#define SMLAL_LOW(m, n, d) ENCODE(0x0e208000, m, n, d)
#define SMLAL_HIGH(m, n, d) ENCODE(0x4e208000, m, n, d)
#define SADALP_16(n, d) ENCODE(0x4e606800, 0, n, d)
#define ADDP_32(m, n, d) ENCODE(0x4ea0bc00, m, n, d)
#define ADD_32(m, n, d) ENCODE(0x4ea08400, m, n, d)
#define ZERO(d) ENCODE(0x6f00e400, 0, 0, d)
#define UMIN_8(m, n, d) ENCODE(0x2e206c00, m, n, d)
#define COPY(n, d) ENCODE(0x4ea01c00, n, n, d)
#define SCVTF(n, d) ENCODE(0x4e21d800, 0, n, d)
#define FMUL(m, n, d) ENCODE(0x6e20dc00, m, n, d)
#define FCVTNU(n, d) ENCODE(0x6e21a800, 0, n, d)
#define UQXTN_32_LOW(n, d) ENCODE(0x2e614800, 0, n, d)
#define UQXTN_32_HIGH(n, d) ENCODE(0x6e614800, 0, n, d)
#define UQXTN_16(n, d) ENCODE(0x2e214800, 0, n, d)

// The kernel with SDOT. V0 to V23: sums, eight registers per pixel; V24 to V26: the pixels' inputs; V27, V28: parameters of
// eight channels; V29, V30: results; V31: MaxActivation.

// EACH applies a macro to each pixel of a tile: its input register, its first sum register and its output address.
#define EACH1(APPLY, sum) APPLY(24, sum, R12)
#define EACH2(APPLY, sum) EACH1(APPLY, sum); APPLY(25, sum+8, R13)
#define EACH3(APPLY, sum) EACH2(APPLY, sum); APPLY(26, sum+16, R14)

#define LOAD_INPUT1 VLD1R.P 4(R9), [V24.S4]
#define LOAD_INPUT2 LOAD_INPUT1; VLD1R.P 4(R10), [V25.S4]
#define LOAD_INPUT3 LOAD_INPUT2; VLD1R.P 4(R11), [V26.S4]

#define START(input, sum, output) COPY(27, sum); COPY(28, sum+1)
#define ACCUMULATE(input, sum, output) SDOT(input, 27, sum); SDOT(input, 28, sum+1)

#define STORE(input, sum, output) \
	SCVTF(sum, 29); SCVTF(sum+1, 30);            \
	FMUL(27, 29, 29); FMUL(28, 30, 30);          \
	FCVTNU(29, 29); FCVTNU(30, 30);              \
	UQXTN_32_LOW(29, 29); UQXTN_32_HIGH(30, 29); \
	UQXTN_16(29, 29);                            \
	VUMIN   V31.B8, V29.B8, V29.B8;              \
	FMOVD.P F29, 8(output)

// SWEEP loads the next 128 bytes of the block at R1, eight channels at a time, and applies a macro to every pixel.
#define SWEEP(EACH, APPLY) \
	FLDPQ.P 32(R1), (F27, F28); EACH(APPLY, 0); \
	FLDPQ.P 32(R1), (F27, F28); EACH(APPLY, 2); \
	FLDPQ.P 32(R1), (F27, F28); EACH(APPLY, 4); \
	FLDPQ.P 32(R1), (F27, F28); EACH(APPLY, 6)

// R0: run; R1: block; R2: taps left in the row; R3: the tile's first pixel; R4, R5: input and output pixel
// strides; R6: the row's slice; R7: rows left; R8: tiles left; R9 to R11: inputs; R12 to R14: outputs.
#define CONVOLVE(width, EACH, LOAD_INPUT)      \
	MOVD  kernelRun_firstPixel(R0), R3;       \
	MOVD  kernelRun_inputPixelStride(R0), R4; \
	MOVD  kernelRun_outputPixelStride(R0), R5; \
	MOVD  kernelRun_tileCount(R0), R8;        \
	VMOVI $const_MaxActivation, V31.B16;      \
tile:                                          \
	MOVD  kernelRun_block(R0), R1;            \
	SWEEP(EACH, START);                       \
	ADD   $(const_weightsOffset-const_scalesOffset), R1; \
	ADD   $kernelRun_rows, R0, R6;            \
	MOVD  kernelRun_rowCount(R0), R7;         \
row:                                           \
	MOVD.P 24(R6), R9;                        \
	MADD  R3, R9, R4, R9;                     \
	ADD   R4, R9, R10;                        \
	ADD   R4, R10, R11;                       \
	MOVD  kernelRun_rowTapCount(R0), R2;      \
group:                                         \
	LOAD_INPUT;                               \
	SWEEP(EACH, ACCUMULATE);                  \
	SUBS  $const_groupTapCount, R2;           \
	BNE   group;                              \
	SUBS  $1, R7;                             \
	BNE   row;                                \
	MOVD  kernelRun_block(R0), R1;            \
	ADD   $const_scalesOffset, R1;            \
	MOVD  kernelRun_output(R0), R12;          \
	MADD  R3, R12, R5, R12;                   \
	ADD   R5, R12, R13;                       \
	ADD   R5, R13, R14;                       \
	SWEEP(EACH, STORE);                       \
	ADD   $width, R3;                         \
	SUBS  $1, R8;                             \
	BNE   tile;                               \
	RET

TEXT ·convolveSDOTx1(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	CONVOLVE(1, EACH1, LOAD_INPUT1)

TEXT ·convolveSDOTx2(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	CONVOLVE(2, EACH2, LOAD_INPUT2)

TEXT ·convolveSDOTx3(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	CONVOLVE(3, EACH3, LOAD_INPUT3)

// The kernel without SDOT, as for the Cortex-A53 and A72. Activations have 7 bits, so the products of two groups add
// up in 16 bits: 16 products take three instructions. A pass computes eight channels of four pixels. The A53 executes in
// order, so every result is used at least eight instructions later.
//
// V0 to V15: sums, with two lanes for each channel and so four registers per pixel; V16 to V23: the products of two
// pixels; V24 to V27: the weights of two groups; V28 to V31: the inputs of those groups at two pixels.

#define FOUR_PRODUCTS(LOW, HIGH, input, weights, product) \
	LOW(input, weights, product); HIGH(input, weights, product+1); LOW(input, weights+1, product+2); HIGH(input, weights+1, product+3)

#define MULTIPLY_FIRST_GROUP FOUR_PRODUCTS(SMULL_LOW, SMULL_HIGH, 28, 24, 16); FOUR_PRODUCTS(SMULL_LOW, SMULL_HIGH, 30, 24, 20)
#define MULTIPLY_SECOND_GROUP FOUR_PRODUCTS(SMLAL_LOW, SMLAL_HIGH, 29, 26, 16); FOUR_PRODUCTS(SMLAL_LOW, SMLAL_HIGH, 31, 26, 20)

#define ADD_FOUR(product, sum) SADALP_16(product, sum); SADALP_16(product+1, sum+1); SADALP_16(product+2, sum+2); SADALP_16(product+3, sum+3)
#define ADD_PRODUCTS(sum) ADD_FOUR(16, sum); ADD_FOUR(20, sum+4)

// EACH_PIXEL applies a macro to the first of every four registers from V0 to V15.
#define EACH_PIXEL(APPLY) APPLY(0); APPLY(4); APPLY(8); APPLY(12)
#define CLEAR(first) ZERO(first); ZERO(first+1); ZERO(first+2); ZERO(first+3)

// These turn a pixel's sums into eight bytes in its first register. V24, V25: biases; V26, V27: scales; V28: MaxActivation.
#define JOIN_LANES(sum) ADDP_32(sum+1, sum, sum); ADDP_32(sum+3, sum+2, sum+1)
#define ADD_BIASES(sum) ADD_32(24, sum, sum); ADD_32(25, sum+1, sum+1)
#define CONVERT(sum) SCVTF(sum, sum); SCVTF(sum+1, sum+1)
#define SCALE(sum) FMUL(26, sum, sum); FMUL(27, sum+1, sum+1)
#define ROUND(sum) FCVTNU(sum, sum); FCVTNU(sum+1, sum+1)
#define NARROW_LOW(sum) UQXTN_32_LOW(sum, sum)
#define NARROW_HIGH(sum) UQXTN_32_HIGH(sum+1, sum)
#define NARROW_BYTES(sum) UQXTN_16(sum, sum)
#define LIMIT(sum) UMIN_8(28, sum, sum)

// convolveSMLAL takes the width of a tile in R15. A narrower tile than four pixels computes its last pixel several times.
//
// R0: run; R1: weights; R2: taps left in the row, less two groups; R3: the tile's first pixel; R4, R5: input and output pixel
// strides; R6: the row's slice; R7: rows left; R8: tiles left; R9 to R12: inputs or outputs; R13: the pass's first channel;
// R14: its biases; R19 to R21: the indexes of the other pixels in the tile.
TEXT convolveSMLAL<>(SB), NOSPLIT|NOFRAME, $0
	MOVD kernelRun_firstPixel(R0), R3
	MOVD kernelRun_inputPixelStride(R0), R4
	MOVD kernelRun_outputPixelStride(R0), R5
	MOVD kernelRun_tileCount(R0), R8
	CMP  $1, R15
	CSET HI, R19
	CMP  $2, R15
	CINC HI, R19, R20
	SUB  $1, R15, R21

tile:
	MOVD ZR, R13

pass:
	MOVD kernelRun_block(R0), R14
	ADD  R13<<2, R14
	ADD  $const_weightsOffset, R14, R1
	ADD  $kernelRun_rows, R0, R6
	MOVD kernelRun_rowCount(R0), R7
	EACH_PIXEL(CLEAR)
	CLEAR(16)
	CLEAR(20)

row:
	MOVD.P 24(R6), R9
	MADD   R3, R9, R4, R9
	MADD   R19, R9, R4, R10
	MADD   R20, R9, R4, R11
	MADD   R21, R9, R4, R12
	MOVD   kernelRun_rowTapCount(R0), R2
	SUBS   $(2*const_groupTapCount), R2
	BLT    lastGroup

	// The products of the last two pixels are added in the next iteration, which covers the latency of its loads.
twoGroups:
	FLDPQ   (R1), (F24, F25)
	FLDPQ   const_groupBytes(R1), (F26, F27)
	VLD2R.P 8(R9), [V28.S4, V29.S4]
	VLD2R.P 8(R10), [V30.S4, V31.S4]
	ADD_PRODUCTS(8)
	MULTIPLY_FIRST_GROUP
	ADD     $(2*const_groupBytes), R1
	MULTIPLY_SECOND_GROUP
	VLD2R.P 8(R11), [V28.S4, V29.S4]
	VLD2R.P 8(R12), [V30.S4, V31.S4]
	ADD_PRODUCTS(0)
	MULTIPLY_FIRST_GROUP
	SUBS    $(2*const_groupTapCount), R2
	MULTIPLY_SECOND_GROUP
	BGE     twoGroups

lastGroup:
	TBZ     $2, R2, nextRow
	FLDPQ.P const_groupBytes(R1), (F24, F25)
	VLD1R   (R9), [V28.S4]
	VLD1R   (R10), [V30.S4]
	ADD_PRODUCTS(8)
	MULTIPLY_FIRST_GROUP
	VLD1R   (R11), [V28.S4]
	VLD1R   (R12), [V30.S4]
	ADD_PRODUCTS(0)
	MULTIPLY_FIRST_GROUP

nextRow:
	SUBS  $1, R7
	BNE   row
	FLDPQ (R14), (F24, F25)
	FLDPQ const_scalesOffset(R14), (F26, F27)
	VMOVI $const_MaxActivation, V28.B16
	ADD_PRODUCTS(8)
	EACH_PIXEL(JOIN_LANES)
	EACH_PIXEL(ADD_BIASES)
	EACH_PIXEL(CONVERT)
	EACH_PIXEL(SCALE)
	EACH_PIXEL(ROUND)
	EACH_PIXEL(NARROW_LOW)
	EACH_PIXEL(NARROW_HIGH)
	EACH_PIXEL(NARROW_BYTES)
	EACH_PIXEL(LIMIT)
	MOVD  kernelRun_output(R0), R9
	ADD   R13, R9
	MADD  R3, R9, R5, R9
	MADD  R19, R9, R5, R10
	MADD  R20, R9, R5, R11
	MADD  R21, R9, R5, R12
	FMOVD F0, (R9)
	FMOVD F4, (R10)
	FMOVD F8, (R11)
	FMOVD F12, (R12)
	ADD   $8, R13
	CMP   $const_blockChannels, R13
	BNE   pass
	ADD   R15, R3
	SUBS  $1, R8
	BNE   tile
	RET

TEXT ·convolveSMLALx1(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	MOVD $1, R15
	B    convolveSMLAL<>(SB)

TEXT ·convolveSMLALx2(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	MOVD $2, R15
	B    convolveSMLAL<>(SB)

TEXT ·convolveSMLALx3(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	MOVD $3, R15
	B    convolveSMLAL<>(SB)

TEXT ·convolveSMLALx4(SB), NOSPLIT, $0-8
	MOVD run+0(FP), R0
	MOVD $4, R15
	B    convolveSMLAL<>(SB)
