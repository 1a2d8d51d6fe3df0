#include "textflag.h"

// The offset of the program counter in the kernel's ucontext.
#define CONTEXT_PC 0xa8

// func loadBytes(first **byte, count int) (ok bool)
TEXT ·loadBytes(SB), NOSPLIT|NOFRAME, $0-17
	MOVQ first+0(FP), SI
	MOVQ count+8(FP), CX
	MOVB $0, ok+16(FP)
	MOVQ (SI), AX
	JMP  load<>(SB)

// load goes on with loadBytes. Its first instruction is the only one that can fault.
TEXT load<>(SB), NOSPLIT|NOFRAME, $0-17
next:
	MOVBLZX (AX), AX
	DECQ    CX
	JZ      done
	ADDQ    $8, SI
	MOVQ    (SI), AX
	JMP     next

done:
	MOVB $1, ok+16(FP)
	RET

TEXT abandon<>(SB), NOSPLIT|NOFRAME, $0-17
	RET

// onBusError has the C calling convention: the signal is in DI, its information in SI, and the context in DX.
TEXT onBusError<>(SB), NOSPLIT|NOFRAME, $0
	LEAQ load<>(SB), CX
	CMPQ CX, CONTEXT_PC(DX)
	JNE  foreign
	LEAQ abandon<>(SB), CX
	MOVQ CX, CONTEXT_PC(DX)
	RET

foreign:
	MOVQ ·runtimesHandler(SB), CX
	JMP  CX

// func busHandler() uintptr
TEXT ·busHandler(SB), NOSPLIT, $0-8
	LEAQ onBusError<>(SB), AX
	MOVQ AX, ret+0(FP)
	RET
