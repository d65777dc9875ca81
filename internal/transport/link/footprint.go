package link

import (
	"reflect"
	"unsafe"

	"github.com/fernway/treetop/internal/sys/prefetch"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A footprint lists the objects that each of a connection's packets touches. They point to one another, so without
// the list the processor could fetch them only in turn. It never changes, and may be empty.
type footprint struct {
	endpoint *endpoint
	conn     *Conn
	alarm    *alarm
	// ours and theirs are its keys.
	ours, theirs unsafe.Pointer
	end          protocol.Footprint
}

var aeadBytes = reflect.TypeOf(newAEAD(make([]byte, 32))).Elem().Size()

func (e *endpoint) footprint() footprint {
	conn, _ := e.role.(*Conn)
	return footprint{e, conn, e.alarm, reflect.ValueOf(e.keys.ours).UnsafePointer(), reflect.ValueOf(e.keys.theirs).UnsafePointer(), e.end.Footprint()}
}

func (f footprint) prefetchToSend()    { f.prefetch(f.ours) }
func (f footprint) prefetchToReceive() { f.prefetch(f.theirs) }

func (f *footprint) prefetch(key unsafe.Pointer) {
	prefetch.At(key, aeadBytes)
	prefetch.Of(f.conn)
	prefetch.At(unsafe.Pointer(f.alarm), 1)
	f.end.Prefetch()
}
