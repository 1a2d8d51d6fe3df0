#include "textflag.h"

// The offset of the program counter in the kernel's ucontext.
#define CONTEXT_PC 0x1b8

// func loadBytes(first **byte, count int) (ok bool)
TEXT ·loadBytes(SB), NOSPLIT|NOFRAME, $0-17
	MOVD first+0(FP), R0
	MOVD count+8(FP), R1
	MOVB ZR, ok+16(FP)
	MOVD (R0), R2
	JMP  load<>(SB)

// load goes on with loadBytes. Its first instruction is the only one that can fault.
TEXT load<>(SB), NOSPLIT|NOFRAME, $0-17
next:
	MOVBU  (R2), R2
	SUB    $1, R1
	CBZ    R1, done
	MOVD.W 8(R0), R2
	JMP    next

done:
	MOVD $1, R2
	MOVB R2, ok+16(FP)
	RET

TEXT abandon<>(SB), NOSPLIT|NOFRAME, $0-17
	RET

// onBusError has the C calling convention: the signal is in R0, its information in R1, and the context in R2.
TEXT onBusError<>(SB), NOSPLIT|NOFRAME, $0
	MOVD $load<>(SB), R9
	MOVD CONTEXT_PC(R2), R10
	CMP  R9, R10
	BNE  foreign
	MOVD $abandon<>(SB), R9
	MOVD R9, CONTEXT_PC(R2)
	RET

foreign:
	MOVD $·runtimesHandler(SB), R9 // in two steps, since the assembler would borrow R27, which the caller keeps
	MOVD (R9), R9
	JMP  (R9)

// func busHandler() uintptr
TEXT ·busHandler(SB), NOSPLIT, $0-8
	MOVD $onBusError<>(SB), R0
	MOVD R0, ret+0(FP)
	RET
