package durable

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"keyferry.example/keyferry/internal/host"
)

// ReadAt fills buf. A disk or file system reports rot as an input/output error, so that is ErrDamaged if a second read meets it too.
// One that passes, or that comes from a file system which has shut down, says nothing about the bytes, and is returned as it is.
func ReadAt(file io.ReaderAt, name string, buf []byte, offset int64) error {
	n, err := file.ReadAt(buf, offset)
	if n == len(buf) {
		return nil
	} else if !errors.Is(err, syscall.EIO) {
		return err
	}
	if _, again := file.ReadAt(buf, offset); errors.Is(again, syscall.EIO) && tellsItsSize(file) {
		return fmt.Errorf("%s is %w: %s", name, ErrDamaged, err.Error())
	}
	return err
}

func tellsItsSize(r io.ReaderAt) bool {
	file, ok := r.(host.File)
	if !ok {
		return false
	}
	_, err := file.Size()
	return err == nil
}

// PageSize is the least that a read error takes with it.
const PageSize = 4 << 10

// Remains reads a file whose parts each have a checksum. It gives zeros for a page that cannot be read, so the others can still be used.
type Remains struct{ File io.ReaderAt }

// ReadAt implements io.ReaderAt.
func (r Remains) ReadAt(buf []byte, offset int64) (int, error) {
	if n, err := r.File.ReadAt(buf, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for done := 0; done < len(buf); {
		at := offset + int64(done)
		page := buf[done:min(done+int(PageSize-at%PageSize), len(buf))]
		if err := ReadAt(r.File, "a page", page, at); errors.Is(err, ErrDamaged) {
			clear(page)
		} else if err != nil {
			return done, err
		}
		done += len(page)
	}
	return len(buf), nil
}
