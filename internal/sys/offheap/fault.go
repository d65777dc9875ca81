package offheap

import (
	"errors"
	"runtime/debug"
)

// ErrFault means that a mapped file could not be read, as when its disk has failed or it has been cut short.
var ErrFault = errors.New("a file that is mapped into memory could not be read")

// ReadMapped runs read, and returns ErrFault where a fault would have ended the process.
func ReadMapped(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, fault := cause.(interface{ Addr() uintptr }); fault {
			err = ErrFault
		} else if cause != nil {
			panic(cause)
		}
	}()
	return read()
}
