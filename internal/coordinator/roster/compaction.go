package roster

// etcd keeps every old value until somebody compacts it, and takes no write once its file reaches
// its quota, which is 2 GiB by default. Marks are saved for each fresh answer, so a busy fleet
// could fill that in minutes. Each coordinator therefore compacts, by two measures:
//
//   - It notes etcd's revision, and compacts up to that one after it has written historyBytes more,
//     or after historyTime. So between one and two such spans of history remain.
//   - If etcd is full all the same, it compacts everything, and lifts etcd's alarm once that has
//     freed room. A file that has passed the quota is shrunk first, one member at a time.
//
// This runs apart from the writes, so it neither delays one nor needs one to succeed.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
)

const (
	historyBytes = 32 << 20
	historyTime  = 5 * time.Minute
	// compactRetry is the pause after a failure, and between two attempts to make room.
	compactRetry = 5 * time.Second
	// compactPatience bounds one attempt. A member can take this long to shrink a large file.
	compactPatience = time.Minute
)

type compactor struct {
	client *etcd.Client
	// key is one that the client may read.
	key string
	log *slog.Logger
	// written counts the bytes since the last revision was noted.
	written atomic.Int64
	// full means that etcd has refused a write for lack of room.
	full    atomic.Bool
	trouble atomic.Pointer[error]
	wake    chan struct{}
	cancel  context.CancelFunc
	running sync.WaitGroup

	// The rest belongs to run. noted is the revision up to which the next compaction goes.
	noted int64
	// denied is the revision that etcd first refused to compact, at the time deniedAt, or 0.
	denied   int64
	deniedAt time.Time
	// compactsItself means that etcd has been seen to drop revisions without this client.
	compactsItself bool
}

// newCompactor keeps etcd compacted until stop. The client must be allowed to read key.
func newCompactor(client *etcd.Client, key string, log *slog.Logger) *compactor {
	ctx, cancel := context.WithCancel(context.Background())
	c := &compactor{client: client, key: key, log: log, wake: make(chan struct{}, 1), cancel: cancel}
	c.running.Go(func() { c.run(ctx) })
	return c
}

func (c *compactor) stop() {
	c.cancel()
	c.running.Wait()
}

// wrote is told the size and the outcome of each write.
func (c *compactor) wrote(bytes int, err error) {
	full := errors.Is(err, rpctypes.ErrNoSpace)
	if full {
		c.full.Store(true)
	}
	if full || err == nil && c.written.Add(int64(bytes)) >= historyBytes {
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
}

// Trouble returns why the last attempt failed, or nil.
func (c *compactor) Trouble() error {
	if err := c.trouble.Load(); err != nil {
		return *err
	}
	return nil
}

func (c *compactor) run(ctx context.Context) {
	for pause, wake := historyTime, c.wake; ; {
		select {
		case <-ctx.Done():
			return
		case <-wake:
		case <-time.After(pause):
		}
		full := c.full.Swap(false)
		err := c.attempt(ctx, full)
		if ctx.Err() != nil {
			return
		}
		c.report(err)
		pause, wake = historyTime, c.wake
		if err != nil || full {
			pause, wake = compactRetry, nil
		}
		if err != nil && full {
			c.full.Store(true)
		}
	}
}

func (c *compactor) report(err error) {
	switch before := c.Trouble(); {
	case err != nil && (before == nil || before.Error() != err.Error()):
		c.log.Warn("cannot compact etcd, which takes no writes once it is full", "error", err)
	case err == nil && before != nil:
		c.log.Info("etcd is being compacted again")
	}
	c.trouble.Store(&err)
}

func (c *compactor) attempt(ctx context.Context, full bool) error {
	ctx, cancel := context.WithTimeout(ctx, compactPatience)
	defer cancel()
	c.written.Store(0)
	now, err := c.client.Get(ctx, c.key, etcd.WithCountOnly())
	switch {
	case err != nil:
		return err
	case full:
		return c.makeRoom(ctx, now.Header.Revision)
	}
	// An etcd that was put back from a backup has a lower revision than the one noted.
	upTo := min(c.noted, now.Header.Revision)
	c.noted = now.Header.Revision
	if upTo == 0 {
		return nil
	}
	if err := c.compact(ctx, upTo); !errors.Is(err, rpctypes.ErrPermissionDenied) {
		return err
	}
	return c.checkAutoCompaction(ctx, upTo)
}

func (c *compactor) compact(ctx context.Context, upTo int64, options ...etcd.CompactOption) error {
	_, err := c.client.Compact(ctx, upTo, options...)
	if errors.Is(err, rpctypes.ErrCompacted) {
		return nil // another coordinator was first
	}
	return err
}

// errMayNotCompact is the trouble of a user that is not etcd's root.
var errMayNotCompact = errors.New("etcd lets only its root compact it, and has not compacted itself: " +
	"start each member with --auto-compaction-retention=5m")

// autoCompactionWithin is how long an etcd that has compacted itself before gets to do so again.
const autoCompactionWithin = 3 * time.Hour

// checkAutoCompaction is for a client that may not compact. It returns nil if etcd does so itself.
func (c *compactor) checkAutoCompaction(ctx context.Context, upTo int64) error {
	if c.denied != 0 {
		_, err := c.client.Get(ctx, c.key, etcd.WithCountOnly(), etcd.WithRev(c.denied))
		if errors.Is(err, rpctypes.ErrCompacted) {
			c.denied, c.compactsItself = 0, true
		}
	}
	if c.denied == 0 || c.denied >= upTo {
		c.denied, c.deniedAt = upTo, time.Now()
	}
	if c.compactsItself && time.Since(c.deniedAt) < autoCompactionWithin {
		return nil
	}
	return errMayNotCompact
}

// makeRoom follows etcd's own procedure for a cluster that has run out of space.
func (c *compactor) makeRoom(ctx context.Context, revision int64) error {
	err := c.compact(ctx, revision, etcd.WithCompactPhysical())
	if err == nil {
		err = c.shrink(ctx)
	}
	if err == nil {
		err = c.liftAlarms(ctx)
	}
	if err != nil {
		return fmt.Errorf("etcd is full: as its root, run 'etcdctl compact %d', 'etcdctl defrag --cluster' "+
			"and 'etcdctl alarm disarm', or raise its --quota-backend-bytes: %w", revision, err)
	}
	c.log.Warn("etcd was full, so all its history has been compacted")
	return nil
}

// shrink defragments each member whose file has much unused room. A member serves nobody meanwhile.
// It succeeds if some member has room now: one that is down raises the alarm again if it must.
func (c *compactor) shrink(ctx context.Context) error {
	var failures []error
	for _, member := range c.client.Endpoints() {
		if err := c.shrinkMember(ctx, member); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", member, err))
		}
	}
	if len(failures) < len(c.client.Endpoints()) {
		return nil
	}
	return errors.Join(failures...)
}

func (c *compactor) shrinkMember(ctx context.Context, member string) error {
	brief, cancel := context.WithTimeout(ctx, compactRetry)
	defer cancel()
	status, err := c.client.Status(brief, member)
	switch {
	case err != nil:
		return err
	case status.DbSizeQuota > 0 && status.DbSizeInUse > status.DbSizeQuota/10*9:
		return errors.New("its present values alone fill its quota")
	case status.DbSizeInUse < status.DbSize/20*19:
		_, err = c.client.Defragment(ctx, member)
	}
	return err
}

func (c *compactor) liftAlarms(ctx context.Context) error {
	raised, err := c.client.AlarmList(ctx)
	if err != nil {
		return err
	}
	for _, alarm := range raised.Alarms {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if _, err := c.client.AlarmDisarm(ctx, (*etcd.AlarmMember)(alarm)); err != nil {
			return err
		}
	}
	return nil
}
