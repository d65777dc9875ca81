package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

// DeadlineHeader has the time, in RFC 3339 and by the server's clock, after which an administrator's call is not carried out.
const DeadlineHeader = "Treetop-Deadline"

// longestLive bounds that time, and so the wait for a server that has died, however patient the client is.
const longestLive = 50 * time.Second

// openOnce is open for a request that is offered elsewhere when ctx ends. A change says when that is,
// or a server that had stalled would make it later, on top of whatever came since.
// If the server itself has not answered, it may still make the change until the time live.
func (c *Client) openOnce(ctx context.Context, method, server, path string, header http.Header, body []byte) (_ *http.Response, live time.Time, _ error) {
	if deadline, set := ctx.Deadline(); set && method != http.MethodGet {
		now, err := c.timeAt(ctx, server)
		if err != nil {
			return nil, live, err
		}
		if !now.IsZero() {
			left := min(time.Until(deadline), longestLive)
			header, live = header.Clone(), time.Now().Add(left+time.Second)
			header.Set(DeadlineHeader, now.Add(left).Format(time.RFC3339Nano))
		}
	}
	reply, err := c.open(ctx, method, server+path, header, body)
	if p, refused := errors.AsType[*Problem](err); err == nil || refused && p.Detail != "" { // a proxy's refusal has none
		live = time.Time{}
	}
	return reply, live, err
}

// hungLast returns the servers in order, but begins at the first that answers a probe. A change that
// has been sent must be waited for, so this is the only time at which a server that hangs can be passed over.
func (c *Client) hungLast(ctx context.Context) []string {
	for i := 0; i < len(c.servers) && len(c.servers) > 1; i++ {
		probe, cancel := context.WithTimeout(ctx, probeEvery+probeTimeout)
		_, err := c.timeAt(probe, c.servers[i])
		cancel()
		if err == nil {
			return slices.Concat(c.servers[i:], c.servers[:i])
		}
	}
	return c.servers
}

// timeAt returns a server's time, rounded up to a second, or zero if a proxy hides it.
func (c *Client) timeAt(ctx context.Context, server string) (time.Time, error) {
	reply, err := c.open(ctx, http.MethodHead, server+"/healthz", nil, nil)
	if _, refused := errors.AsType[*Problem](err); refused {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, err
	}
	reply.Body.Close()
	date, err := http.ParseTime(reply.Header.Get("Date"))
	if err != nil {
		return time.Time{}, nil
	}
	return date.Add(time.Second), nil
}
