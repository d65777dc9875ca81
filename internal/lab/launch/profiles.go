package launch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// A coordinator's profile is as long as a rush. A branch does less, so it takes longer to gather samples.
const coordinatorProfile, branchProfile = 15 * time.Second, time.Minute

// KeepProfiles saves one profile after another of this host's coordinators and of its first branch, until ctx ends.
// Each is NODE-TIME.cpu, by the Unix time of its start. Beside it are the node's heap and metrics at its end.
func (f *Fleet) KeepProfiles(ctx context.Context, dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var group errgroup.Group
	for _, c := range f.Coordinators {
		group.Go(func() error { return f.keepProfiles(ctx, filepath.Join(dir, c.name), c.URL, coordinatorProfile) })
	}
	for _, b := range f.Branches[:min(1, len(f.Branches))] {
		group.Go(func() error { return f.keepProfiles(ctx, filepath.Join(dir, b.Name), b.URL, branchProfile) })
	}
	return group.Wait()
}

func (f *Fleet) keepProfiles(ctx context.Context, prefix, url string, length time.Duration) error {
	client, token := &http.Client{Transport: adminsocket.Follow(f.http.Transport), Timeout: 2 * length}, ""
	if strings.HasPrefix(url, "https:") {
		token = f.Access.Token
	}
	pages := [][2]string{{"cpu", fmt.Sprint("/debug/pprof/profile?seconds=", length.Seconds())}, {"heap", "/debug/pprof/heap"}, {"metrics", "/metrics"}}
	for ctx.Err() == nil {
		start := time.Now().Unix()
		for _, page := range pages {
			body, err := get(ctx, client, url+page[1], token)
			if err != nil { // a fault may have the node down
				_ = sleep(ctx, time.Second)
				break
			}
			if err := os.WriteFile(fmt.Sprintf("%s-%d.%s", prefix, start, page[0]), body, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}

// get returns a page. The token may be "".
func get(ctx context.Context, client *http.Client, url, token string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	reply, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, reply.Status)
	}
	return io.ReadAll(reply.Body)
}
