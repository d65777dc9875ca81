package client

import (
	"fmt"
	"io"
	"time"
)

// longestStall is how long a reply that has begun may stand still. A server writes one only when it has all of it.
const longestStall = 30 * time.Second

// A steadyReader gives up on a reply that stands still. No probe would show that, since a probe takes another connection.
type steadyReader struct{ body io.ReadCloser }

func (r steadyReader) Read(p []byte) (int, error) {
	limit := time.AfterFunc(longestStall, func() { r.body.Close() })
	n, err := r.body.Read(p)
	if !limit.Stop() && err != nil && err != io.EOF {
		err = fmt.Errorf("%w for %v", errSilent, longestStall)
	}
	return n, err
}
