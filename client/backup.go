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

// A BackupState is what a branch's /readyz says of the backups that it takes by itself.
type BackupState struct {
	// File is the newest one, which was taken AgeSeconds ago. It is empty if there is none.
	File       string `json:"file,omitempty"`
	AgeSeconds int64  `json:"age_seconds,omitempty"`
	// Overdue means that it is twice as old as it should get, or that there is none though one has been tried.
	Overdue bool `json:"overdue"`
	// Problem says why the last attempt failed, or what File lacks.
	Problem string `json:"problem,omitempty"`
}
