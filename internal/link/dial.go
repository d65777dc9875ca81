package link

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/pki"
)

// DialConfig sets up a branch's end of its link.
type DialConfig struct {
	Identity *pki.Identity
	// Coordinators are UDP addresses, as HOST:PORT.
	Coordinators []string
	// NewHandler is called once for each connection.
	NewHandler func() Handler
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Dial keeps one connection to each coordinator until ctx ends, and then
// returns nil. It fails only if the configuration is wrong.
func Dial(ctx context.Context, config DialConfig) error {
	tls, err := config.Identity.ClientTLS()
	if err != nil {
		return err
	}
	tls.NextProtos = []string{protocol}
	log := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	var wg sync.WaitGroup
	for _, addr := range config.Coordinators {
		wg.Go(func() {
			for backoff := 250 * time.Millisecond; ctx.Err() == nil; backoff = min(2*backoff, 4*time.Second) {
				q, err := quic.DialAddr(ctx, addr, tls, quicConfig())
				if err == nil {
					began := time.Now()
					err = serve(ctx, q, config.NewHandler())
					if time.Since(began) > 5*time.Second {
						backoff = 250 * time.Millisecond
					}
				}
				log.Info("no connection", "coordinator", addr, "error", err)
				select {
				case <-time.After(backoff/2 + rand.N(backoff)):
				case <-ctx.Done():
				}
			}
		})
	}
	wg.Wait()
	return nil
}

func serve(ctx context.Context, q *quic.Conn, handler Handler) error {
	var wg sync.WaitGroup
	defer handler.Close()
	defer wg.Wait()
	defer q.CloseWithError(0, "the branch is stopping")
	wg.Go(func() {
		for q.SendDatagram([]byte{0}) == nil {
			select {
			case <-time.After(heartbeat):
			case <-q.Context().Done():
			}
		}
	})
	for {
		stream, err := q.AcceptStream(ctx)
		if err != nil {
			return err
		}
		wg.Go(func() { serveCall(stream, handler) })
	}
}

func serveCall(stream *quic.Stream, handler Handler) {
	request, err := io.ReadAll(io.LimitReader(stream, MaxMessage+1))
	if err != nil || len(request) > MaxMessage {
		stream.CancelRead(0)
		stream.CancelWrite(0)
		return
	}
	var mu sync.Mutex
	write := func(kind byte, message []byte) error {
		mu.Lock()
		defer mu.Unlock()
		_, err := stream.Write(append(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(message))), message...))
		return err
	}
	go func() {
		for wait := 150 * time.Millisecond; ; wait = 400 * time.Millisecond {
			select {
			case <-time.After(wait):
				write(kindWorking, nil)
			case <-stream.Context().Done():
				return
			}
		}
	}()
	if err := handler.Serve(stream.Context(), request, func(m []byte) error { return write(kindMessage, m) }); err != nil {
		write(kindFailure, []byte(err.Error()))
	}
	mu.Lock()
	defer mu.Unlock()
	stream.Close()
}
