// Package link carries calls from coordinators to branches. Branches
// dial out (dial.go), and coordinators accept them (listener.go) and call.
//
// A QUIC handshake with mutual TLS opens a connection (quic.go), and its keys seal
// the packets that follow (seal.go). What those say, and when, is decided by package
// protocol. This package gives that its sockets, timers and goroutines: conn.go at a
// coordinator, serve.go at a branch, and endpoint.go at both. Where UDP does not carry
// whole packets, they take another transport (carrier.go, fallback.go).
// docs/internals/link.md explains the whole.
package link

import (
	"context"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// Package protocol explains these.
type (
	Priority = protocol.Priority
	Request  = protocol.Request
	Progress = protocol.Progress
	Stats    = protocol.Stats
)

const (
	Urgent     = protocol.Urgent
	Ordinary   = protocol.Ordinary
	Background = protocol.Background
	Exempt     = protocol.Exempt

	MaxMessage = protocol.MaxMessage
	MaxCalls   = protocol.MaxCalls
)

var (
	ErrClosed  = protocol.ErrClosed
	ErrTooLong = protocol.ErrTooLong
)

// DefaultShare is the part of a link that Treetop takes unless told otherwise.
const DefaultShare = 0.5

// drainLimit is how long a connection that has been replaced stays open for calls of which nothing comes or goes.
const drainLimit = 5 * time.Minute

// A Knocker is a Handler that may have news while its coordinator is not calling.
type Knocker interface {
	// SetKnock runs once, before any Serve. It must not call knock, which asks the coordinator for a call and does not block.
	SetKnock(knock func())
}

// A Handler serves the calls of one connection.
type Handler interface {
	// Serve runs at most once for each call, and concurrently with other calls.
	// It calls send once, or for a paged call once for each page in turn, and must
	// not change a message afterwards. If it fails before its reply is whole, so
	// does the call.
	Serve(ctx context.Context, request []byte, send func([]byte) error) error
	// Close runs once the connection has ended and every Serve has returned.
	Close()
}
