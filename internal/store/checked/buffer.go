package checked

import "sync"

// Buffer holds one stretch. A small sweep needs several, which would be most of what it allocates.
type Buffer [Stretch]byte

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// Borrow returns a buffer with any bytes in it.
func Borrow() *Buffer { return buffers.Get().(*Buffer) }

// Return gives up a borrowed buffer.
func (b *Buffer) Return() { buffers.Put(b) }
