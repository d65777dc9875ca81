package link

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// What a branch writes on a call's stream.
const (
	kindWorking = iota
	kindMessage
	kindFailure
)

// A Call is one request and its reply.
type Call struct {
	messages chan []byte
	err      error // set before messages is closed

	mu       sync.Mutex
	progress Progress
}

// Call starts a call and does not block. Ending ctx cancels the call at both ends.
func (c *Conn) Call(ctx context.Context, request Request) *Call {
	call := &Call{messages: make(chan []byte, 1)}
	go func() {
		defer close(call.messages)
		call.err = call.run(ctx, c, request)
		if ctx.Err() != nil && call.err != io.EOF {
			call.err = ctx.Err()
		} else if c.Err() != nil && call.err != io.EOF {
			call.err = fmt.Errorf("%w: %v", ErrClosed, c.Err())
		}
	}()
	return call
}

func (call *Call) run(ctx context.Context, c *Conn, request Request) error {
	stream, err := c.quic.OpenStreamSync(ctx)
	if err != nil {
		return err
	}
	defer stream.CancelRead(0)
	defer context.AfterFunc(ctx, func() { stream.CancelRead(0); stream.CancelWrite(0) })()
	if _, err := stream.Write(request.Body); err != nil {
		return err
	}
	stream.Close()
	for {
		var header [5]byte
		if _, err := io.ReadFull(stream, header[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(header[1:]))
		if size > MaxMessage {
			return errors.New("the reply is too long")
		}
		call.note(0, size)
		var message []byte
		for len(message) < size {
			part := make([]byte, min(size-len(message), 2048))
			if _, err := io.ReadFull(stream, part); err != nil {
				return fmt.Errorf("reading the reply: %v", err)
			}
			message = append(message, part...)
			call.note(len(part), 0)
		}
		switch header[0] {
		case kindFailure:
			return fmt.Errorf("the branch failed: %s", message)
		case kindMessage:
			select {
			case call.messages <- message:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

func (call *Call) note(received, announced int) {
	call.mu.Lock()
	defer call.mu.Unlock()
	call.progress = Progress{time.Now(), call.progress.Received + received, call.progress.Announced + announced}
}

// Next returns the next message of the reply, and io.EOF after the last.
// If ctx ends first the call goes on, and Next may be called again.
func (call *Call) Next(ctx context.Context) ([]byte, error) {
	select {
	case message, ok := <-call.messages:
		if !ok {
			return nil, call.err
		}
		return message, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Progress returns how far the call has got.
func (call *Call) Progress() Progress {
	call.mu.Lock()
	defer call.mu.Unlock()
	return call.progress
}
