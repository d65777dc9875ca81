package link

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"time"
)

// A paged reply has a QUIC stream of its own, for the sake of flow control: the
// call's number, and then records. A record is a number, twice the length plus
// one for a failure, and that many bytes.

// pageChunk is what a stream writes in one turn: about a full packet.
const pageChunk = 1240

// readPages hands a stream's records to its call, no faster than the caller takes them.
func (c *Conn) readPages(stream *quicReceiveStream) {
	defer stream.CancelRead(0)
	r := bufio.NewReaderSize(stream, pageChunk)
	id, err := binary.ReadUvarint(r)
	c.mu.Lock()
	call := c.calls[id]
	if err != nil || call == nil || !call.paged() || call.cancelStream != nil {
		c.mu.Unlock()
		return
	}
	call.cancelStream = func() { stream.CancelRead(0) }
	call.request.stop()
	class := call.request.flags.class()
	c.mu.Unlock()

	for err == nil {
		var page []byte
		if page, err = call.readPage(r, class); err == nil {
			select {
			case call.messages <- page:
			case <-call.over:
				return
			}
		}
	}
	if errors.Is(err, net.ErrClosed) {
		return // serve fails the call, with the connection's reason
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.finish(call, err)
}

func (call *Call) readPage(r *bufio.Reader, class Class) ([]byte, error) {
	header, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if header/2 > MaxMessage {
		return nil, errMalformed
	}
	size := int(header / 2)
	if err := cmp.Or(call.checkSize(size), call.noteRead(class, 0, size)); err != nil {
		return nil, err
	}
	var page []byte
	for len(page) < size {
		// Memory follows what has arrived, not what was announced.
		if len(page) == cap(page) {
			page = slices.Grow(page, min(size-len(page), max(len(page), firstStreamWindow)))
		}
		n, err := r.Read(page[len(page):min(size, cap(page))])
		page = page[:len(page)+n]
		if tooLong := call.noteRead(class, n, 0); tooLong != nil {
			return nil, tooLong
		} else if err == io.EOF && len(page) < size {
			return nil, io.ErrUnexpectedEOF
		} else if err != nil && err != io.EOF {
			return nil, err
		}
	}
	if header%2 == 1 {
		return nil, failure(page)
	}
	return page, nil
}

func (call *Call) noteRead(class Class, received, announced int) error {
	c := call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	call.heard, call.received, call.announced = now, call.received+received, call.announced+announced
	c.heard(now, received)
	c.port.received(now, ceilDiv(received, pageChunk), received)
	if class != Exempt {
		c.upMeter.add(now, received+received*shardOverhead/maxShard, c.upRate())
	}
	return call.hold(received)
}

// A pageWriter sends a paged reply, a chunk in each turn that the pacer gives it.
type pageWriter struct {
	endpoint *endpoint
	call     uint64
	class    Class
	stream   *quicSendStream

	turn    chan struct{}
	waiting int // the size of the chunk that waits for a turn; guarded by endpoint.mu
}

func (w *pageWriter) pending() bool { return w.waiting > 0 }

func (w *pageWriter) claim() claim {
	c := claim{rank: rankPaged, size: math.MaxInt, class: w.class, tier: tierOf(w.class, math.MaxInt)}
	if w.class == Background {
		c.rank += rankBackground
	}
	return c
}

func (w *pageWriter) take(time.Time) (_ []byte, size int) {
	size, w.waiting = w.waiting, 0
	select {
	case w.turn <- struct{}{}:
	default:
	}
	return nil, size + shardOverhead - packetOverhead
}

// write sends a record. The first opens the stream, which is reset when ctx ends.
func (w *pageWriter) write(ctx context.Context, page []byte, failed bool) error {
	header := 2 * len(page)
	if failed {
		header++
	}
	prefix, err := w.open(ctx)
	if err != nil {
		return err
	}
	prefix = appendNumbers(prefix, header)
	first := min(len(page), pageChunk-len(prefix))
	if err := w.writeChunk(ctx, append(prefix, page[:first]...)); err != nil {
		return err
	}
	for chunk := range slices.Chunk(page[first:], pageChunk) {
		if err := w.writeChunk(ctx, chunk); err != nil {
			return err
		}
	}
	return nil
}

// close ends the reply.
func (w *pageWriter) close(ctx context.Context) error {
	prefix, err := w.open(ctx)
	if err != nil {
		return err
	}
	if _, err := w.stream.Write(prefix); err != nil {
		return err
	}
	return w.stream.Close()
}

// open returns the bytes that the stream must start with, unless it has started.
func (w *pageWriter) open(ctx context.Context) ([]byte, error) {
	if w.stream != nil {
		return nil, nil
	}
	stream, err := w.endpoint.quic.OpenUniStreamSync(ctx)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { stream.CancelWrite(0) })
	w.stream, w.turn = stream, make(chan struct{}, 1)
	return appendNumbers(nil, w.call), nil
}

func (w *pageWriter) writeChunk(ctx context.Context, chunk []byte) error {
	e := w.endpoint
	e.mu.Lock()
	w.waiting = len(chunk)
	e.start(time.Now(), w)
	e.mu.Unlock()
	select {
	case <-w.turn:
		_, err := w.stream.Write(chunk)
		return err
	case <-ctx.Done():
		e.mu.Lock()
		defer e.mu.Unlock()
		w.waiting = 0
		return ctx.Err()
	}
}
