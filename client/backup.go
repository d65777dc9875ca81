package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// Backup starts to download a consistent copy of a running branch, which must
// be the Client's first server. The caller reads and closes it. It needs the
// admin right.
func (c *Client) Backup(ctx context.Context) (io.ReadCloser, error) {
	reply, err := c.open(ctx, http.MethodGet, c.servers[0]+"/v1/backup", nil, nil)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.servers[0], err)
	}
	return reply.Body, nil
}
