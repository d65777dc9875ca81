package cachetest

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"
)

// A Ledger is what a client and two origins have themselves recorded of some requests. It needs nothing
// of the cache between them, except that it passes on the header X-Order.
type Ledger struct {
	// Origins are the addresses of the two.
	Origins [2]string

	t         testing.TB
	mu        sync.Mutex
	exchanges []Exchange
}

// An Order is a client's request, and how an origin is to answer it.
type Order struct {
	// Method is GET if it is empty. Agent and Range are left out if they are.
	Method, Path, Agent, Range string
	// Status is 200 if it is 0. FirstStatus, if not 0, is that of the first origin, which then sends no body.
	Status, FirstStatus int
	Type, Control       string
	Bytes               int
	// Wait comes before the headers, and Pause in the middle of the body.
	Wait, Pause time.Duration
}

// An Exchange is an order, with what the client got and what the origins were asked for it.
type Exchange struct {
	Order
	Client string
	// Got and GotBytes are the reply's status and the size of its body. WireBytes has its headers too.
	Got, GotBytes, WireBytes int
	GotType                  string
	Fetches                  []Fetch
}

// A Fetch is a line of an origin's log.
type Fetch struct {
	Origin, Status, Bytes int
	// Took is the least time that it can have taken.
	Took time.Duration
}

// NewLedger starts origins that last as long as the test.
func NewLedger(t testing.TB) *Ledger {
	l := &Ledger{t: t}
	for i := range l.Origins {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { l.serve(i, w, r) }))
		t.Cleanup(server.Close)
		l.Origins[i] = server.Listener.Addr().String()
	}
	return l
}

func (l *Ledger) serve(origin int, w http.ResponseWriter, r *http.Request) {
	n, err := strconv.Atoi(r.Header.Get("X-Order"))
	if err != nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	l.mu.Lock()
	order, reply := l.exchanges[n].Order, httptest.NewRecorder()
	reply.Header().Set("Content-Type", order.Type)
	reply.Header().Set("Cache-Control", order.Control)
	if origin == 0 && order.FirstStatus != 0 {
		reply.WriteHeader(order.FirstStatus)
	} else if order.Status != 0 {
		reply.Header().Set("Content-Length", strconv.Itoa(order.Bytes))
		reply.WriteHeader(order.Status)
		_, _ = reply.Write(object[:order.Bytes])
	} else {
		http.ServeContent(reply, r, "", time.Time{}, bytes.NewReader(object[:order.Bytes]))
	}
	l.exchanges[n].Fetches = append(l.exchanges[n].Fetches, Fetch{origin, reply.Code, reply.Body.Len(), order.Wait + order.Pause})
	l.mu.Unlock()

	time.Sleep(order.Wait)
	for name, values := range reply.Header() {
		w.Header()[name] = values
	}
	w.WriteHeader(reply.Code)
	if order.Pause > 0 {
		_, _ = w.Write(reply.Body.Next(reply.Body.Len() / 2))
		w.(http.Flusher).Flush()
		time.Sleep(order.Pause)
	}
	_, _ = reply.Body.WriteTo(w)
}

// Send sends an order through a cache, and waits for the whole reply.
func (l *Ledger) Send(c *Cache, order Order) {
	l.t.Helper()
	order.Method = cmp.Or(order.Method, http.MethodGet)
	l.mu.Lock()
	n := len(l.exchanges)
	l.exchanges = append(l.exchanges, Exchange{Order: order})
	l.mu.Unlock()
	headers := []string{"X-Order: " + strconv.Itoa(n), "Connection: close"}
	for name, value := range map[string]string{"User-Agent": order.Agent, "Range": order.Range} {
		if value != "" {
			headers = append(headers, name+": "+value)
		}
	}
	if order.Method == http.MethodPost {
		headers = append(headers, "Content-Length: 0")
	}
	// The clients take turns, so that no cache is right by chance.
	client := net.IPv4(127, 0, 0, byte(2+n%3))
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: client}}).Dial("tcp", c.Address)
	c.must(err)
	defer conn.Close()
	c.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(conn, c.Request(order.Method, Host, order.Path, headers...)+"\r\n\r\n")
	wire, err := io.ReadAll(conn)
	c.must(err)
	reply, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(wire)), &http.Request{Method: order.Method})
	c.must(err)
	body, err := io.ReadAll(reply.Body)
	c.must(err)

	l.mu.Lock()
	defer l.mu.Unlock()
	e := &l.exchanges[n]
	e.Client, e.Got, e.GotBytes, e.WireBytes, e.GotType = client.String(), reply.StatusCode, len(body), len(wire), reply.Header.Get("Content-Type")
}

// Exchanges returns the record so far.
func (l *Ledger) Exchanges() []Exchange {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append([]Exchange(nil), l.exchanges...)
}
