package mirror

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"sync/atomic"
)

// Two coordinators trade heads around a forwarded question, so that neither goes back behind what the asker has been told.
// Each way a trade is a number, the heads that have changed, and the CRC-32C of both. A request's number
// says which of the other's changes the sender has, and a reply's is the one to give next time.
const tradeOverhead, mostTradeBytes = 8 + 4, 64 << 20

const peerHeader = "Treetop-Peer"

// trades is how far this coordinator and a peer have each other's heads. turn is full during a trade, and guards the rest.
type trades struct {
	turn       chan struct{}
	sent, have uint64
	// Trades are numbered as they begin, and succeeded is the last that did. Anyone may read begun.
	begun     atomic.Uint64
	succeeded uint64
}

func packTrade(number uint64, write func(io.Writer) error) *bytes.Buffer {
	packed := bytes.NewBuffer(binary.LittleEndian.AppendUint64(nil, number))
	if write != nil {
		_ = write(packed) // a buffer cannot fail
	}
	packed.Write(binary.LittleEndian.AppendUint32(nil, crc32.Checksum(packed.Bytes(), castagnoli)))
	return packed
}

// takeTrade adopts a peer's heads, and returns the number that came with them.
func (g *Group) takeTrade(peer string, from io.Reader) (number uint64, _ error) {
	packed, err := io.ReadAll(io.LimitReader(from, mostTradeBytes))
	end := len(packed) - 4
	if err != nil {
		return 0, err
	} else if len(packed) < tradeOverhead || crc32.Checksum(packed[:end], castagnoli) != binary.LittleEndian.Uint32(packed[end:]) {
		return 0, errDamaged
	}
	if heads := packed[8:end]; len(heads) > 0 {
		err = g.config.Views.AdoptHeads(peer, heads)
	}
	return binary.LittleEndian.Uint64(packed), err
}

// GiveHeads goes before a question. It returns nil once the other coordinator has the heads of all that this one has answered or passed on.
func (r Route) GiveHeads(ctx context.Context) error { return r.trade(ctx, false) }

// TakeHeads follows an answer. It returns nil once this coordinator has saved the heads of all that the other has answered.
func (r Route) TakeHeads(ctx context.Context) error {
	if err := r.trade(ctx, true); err != nil {
		return err
	}
	return r.group.config.Views.SaveHeads(ctx)
}

func (r Route) trade(ctx context.Context, evenIfNoneToGive bool) error {
	g, t := r.group, &r.to.trades
	earlier := t.begun.Load()
	// The wait for the turn counts too, or many questions would wait out one dead connection in turn.
	ctx, cancel := context.WithTimeout(ctx, hangUpAfter)
	defer cancel()
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if t.succeeded > earlier {
		return nil // one trade serves all who were waiting when it began
	}
	number := t.begun.Add(1)
	write, upTo := g.config.Views.HeadsFor(r.to.id, t.sent)
	if write == nil && !evenIfNoneToGive {
		return nil
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, urlOf(r.to, "/heads"), packTrade(t.have, write))
	if err != nil {
		return err
	}
	request.Header.Set(peerHeader, g.id)
	request.Header["Idempotency-Key"] = nil // so it is sent again if an idle connection turns out to be closed
	reply, err := g.http.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the other coordinator takes no heads: %s", reply.Status)
	}
	have, err := g.takeTrade(r.to.id, reply.Body)
	if err == nil {
		t.sent, t.have, t.succeeded = upTo, have, number
	}
	return err
}

func (g *Group) serveTrade(w http.ResponseWriter, r *http.Request) {
	defer g.serving()()
	peer := r.Header.Get(peerHeader)
	since, err := g.takeTrade(peer, r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	write, upTo := g.config.Views.HeadsFor(peer, since)
	_, _ = packTrade(upTo, write).WriteTo(w) // the other notices a failure
}
