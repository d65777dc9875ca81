package mirror

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	redialEvery = 500 * time.Millisecond
	// Each stream of views begins with all of them. So one that has broken is dialled ever less often, down to every longestRedial.
	longestRedial = time.Minute
)

// A peer is another coordinator's process.
type peer struct {
	id     string
	entry  entry
	forget context.CancelFunc
	// beat is the last, which came at heard. It is nil while there is no connection. Tried means that a dial has failed or brought one.
	beat         *beat
	heard        time.Time
	tried, alive bool
	lease        lease
	// current is when this coordinator last had all that one's views, or zero. Unreadable means that it could not read the last.
	current    time.Time
	unreadable bool
	trades     trades
}

// urlOf returns that of a path at a peer. The dialler knows its addresses.
func urlOf(p *peer, pathAndQuery string) string { return "https://" + p.id + pathAndQuery }

// follow opens a stream, and hands it to read. It fails once the stream has brought nothing for hangUpAfter.
func (g *Group) follow(ctx context.Context, p *peer, pathAndQuery string, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(hangUpAfter, cancel)
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, urlOf(p, pathAndQuery), nil)
	if err != nil {
		return err
	}
	reply, err := g.http.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer reply.Body.Close()
	stream := &watched{Reader: reply.Body, silence: silence}
	if reply.StatusCode == http.StatusMisdirectedRequest {
		return errors.New("another process has its address")
	} else if reply.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(stream, 200)) // the status may have to do
		return unreadable{fmt.Errorf("%s: %s", reply.Status, why)}
	}
	if err := read(stream); stream.failure == nil {
		return unreadable{err}
	}
	return stream.failure
}

// An unreadable stream has failed by what it brought, and not by its connection.
type unreadable struct{ error }

// A watched stream puts off a timer whenever something comes, and notes why it has ended.
type watched struct {
	io.Reader
	silence *time.Timer
	failure error
}

func (w *watched) Read(p []byte) (n int, _ error) {
	w.silence.Reset(hangUpAfter)
	n, w.failure = w.Reader.Read(p)
	return n, w.failure
}

func (g *Group) followBeats(ctx context.Context, p *peer) {
	for warned := false; ctx.Err() == nil; uptime.Sleep(ctx, redialEvery) {
		err := g.follow(ctx, p, "/beats", func(stream io.Reader) error {
			for beats := json.NewDecoder(stream); ; warned = false {
				b := new(beat)
				if err := beats.Decode(b); err != nil {
					return err
				}
				b.ID = p.id
				g.locked(func(now time.Time) {
					p.beat, p.heard, p.tried = b, now, true
					g.review(now)
				})
			}
		})
		g.locked(func(now time.Time) {
			if stopped := p.beat != nil && p.beat.Stopping; !warned && !stopped && ctx.Err() == nil {
				g.config.Logger.Warn("cannot hear another coordinator: if it is running, let this one reach its --listen-coordinators",
					"coordinator", p.entry.URL, "addresses", p.entry.Addresses, "error", err)
			}
			p.beat, p.tried, warned = nil, true, true
			g.review(now)
		})
	}
}

func (g *Group) sendBeats(w http.ResponseWriter, r *http.Request) {
	control, beats := http.NewResponseController(w), json.NewEncoder(w)
	for {
		var self beat
		var changed <-chan struct{}
		g.locked(func(time.Time) { self, changed = g.role.self, g.changed })
		if errors.Join(control.SetWriteDeadline(time.Now().Add(hangUpAfter)), beats.Encode(self), control.Flush()) != nil {
			return
		}
		select {
		case <-changed:
		case <-time.After(beatEvery):
		case <-r.Context().Done():
			return
		}
	}
}

func (g *Group) followViews(ctx context.Context, p *peer) {
	for pause := redialEvery; ctx.Err() == nil; uptime.Sleep(ctx, pause) {
		var opened time.Time
		err := g.follow(ctx, p, "/views?wanted="+url.QueryEscape(g.config.Views.Wanted()), func(stream io.Reader) error {
			opened = time.Now()
			return g.readViews(p, stream)
		})
		_, bad := errors.AsType[unreadable](err)
		if !opened.IsZero() && time.Since(opened) > longestRedial {
			pause = redialEvery
		} else if bad || !opened.IsZero() {
			pause = min(2*pause, longestRedial)
		}
		if bad {
			g.metrics.unreadable.Inc()
			g.locked(func(time.Time) {
				p.unreadable = true
				g.config.Logger.Warn("cannot read another coordinator's views: a takeover would be slow at first", "coordinator", p.entry.URL, "error", err)
			})
		}
	}
}

func (g *Group) readViews(p *peer, stream io.Reader) error {
	from := bufio.NewReader(&chunkReader{from: stream, upToDate: func() {
		g.locked(func(now time.Time) { p.current, p.unreadable = now, false })
	}})
	for {
		if err := g.config.Views.Adopt(from); err != nil {
			return err
		}
		g.metrics.adopted.Inc()
	}
}

func (g *Group) sendViews(w http.ResponseWriter, r *http.Request) {
	next, err := g.config.Views.Sender(r.URL.Query().Get("wanted"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	control := http.NewResponseController(w)
	to := newChunkWriter(func(chunk []byte) error {
		_ = control.SetWriteDeadline(time.Now().Add(hangUpAfter)) // every real connection has deadlines
		g.metrics.sentBytes.Add(float64(len(chunk)))
		_, err := w.Write(chunk)
		return err
	})
	for err == nil && r.Context().Err() == nil {
		if write := next(); write != nil {
			err = write(to)
		} else {
			err = errors.Join(to.upToDate(), control.Flush())
			uptime.Sleep(r.Context(), beatEvery)
		}
	}
}
