package roster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
)

// etcdHistory is the least history that compaction leaves to etcd's other users.
const etcdHistory = 5 * time.Minute

// A call rests for leaderRest each time that leaderTries members have had no leader, as during an election.
const (
	leaderTries = 3
	leaderRest  = 50 * time.Millisecond
)

type etcdStore struct {
	client *etcd.Client
	prefix string

	mu sync.Mutex
	// stale is etcd's revision at the time noted. It is compacted once etcdHistory has passed.
	stale int64
	noted time.Time
}

// OpenEtcd returns the store that several coordinators share, under a prefix of
// etcd's keys. It does not wait for etcd. security may be nil.
func OpenEtcd(endpoints []string, prefix string, security *tls.Config) (Store, error) {
	// gRPC would otherwise wait up to two minutes to notice that etcd is back.
	retry := backoff.DefaultConfig
	retry.BaseDelay, retry.MaxDelay = 100*time.Millisecond, 2*time.Second
	client, err := etcd.New(etcd.Config{
		Endpoints:            endpoints,
		TLS:                  security,
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 5 * time.Second,
		DialOptions:          []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 5 * time.Second}), grpc.WithChainUnaryInterceptor(keepCause, seekLeader)},
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("etcd: %w", err)
	}
	return &etcdStore{client: client, prefix: prefix}, nil
}

// keepCause keeps gRPC's reason for a call that timed out, such as a certificate that it does not trust.
// etcd's client replaces an error that has a gRPC status with the context's own, which says nothing.
func keepCause(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := call(ctx, method, request, reply, conn, options...)
	if status.Code(err) == codes.DeadlineExceeded {
		return errors.New(status.Convert(err).Message())
	} else if status.Code(err) == codes.Canceled && errors.Is(context.Cause(ctx), errStoreSilent) {
		return fmt.Errorf("%w: %s", errStoreSilent, status.Convert(err).Message())
	}
	return err
}

// seekLeader has a member of etcd that is cut off from its peers refuse a call, which it would otherwise hold until it timed out.
// That member has then done nothing, so even a write is safe to send again, and each attempt goes to the next member.
func seekLeader(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx = etcd.WithRequireLeader(ctx)
	for attempt := 1; ; attempt++ {
		if err := call(ctx, method, request, reply, conn, options...); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			return err
		}
		if attempt%leaderTries == 0 {
			sleep(ctx, leaderRest)
		}
	}
}

func (s *etcdStore) Load(ctx context.Context) (map[string][]byte, error) {
	records := map[string][]byte{}
	_, err := s.list(ctx, func(key string, value []byte) { records[key] = value })
	return records, err
}

func (s *etcdStore) list(ctx context.Context, seen func(string, []byte)) (revision int64, err error) {
	got, err := s.client.Get(ctx, s.prefix, etcd.WithPrefix())
	if err != nil {
		return 0, fmt.Errorf("read from etcd: %w", err)
	}
	for _, kv := range got.Kvs {
		seen(strings.TrimPrefix(string(kv.Key), s.prefix), kv.Value)
	}
	return got.Header.Revision, nil
}

func (s *etcdStore) Update(ctx context.Context, keys []string, change func(string, []byte) ([]byte, error)) error {
	// Writing side by side lets etcd share its syncs.
	var group errgroup.Group
	group.SetLimit(16)
	for _, key := range keys {
		group.Go(func() error { return s.update(ctx, key, change) })
	}
	return group.Wait()
}

func (s *etcdStore) update(ctx context.Context, key string, change func(string, []byte) ([]byte, error)) error {
	path := s.prefix + key
	for {
		got, err := s.client.Get(ctx, path)
		if err != nil {
			return fmt.Errorf("read from etcd: %w", err)
		}
		var old []byte
		var revision int64
		if len(got.Kvs) > 0 {
			old, revision = got.Kvs[0].Value, got.Kvs[0].ModRevision
		}
		value, err := change(key, old)
		if err != nil || bytes.Equal(value, old) {
			return err
		}
		put, err := s.client.Txn(ctx).If(etcd.Compare(etcd.ModRevision(path), "=", revision)).Then(etcd.OpPut(path, string(value))).Commit()
		if err != nil {
			return fmt.Errorf("write to etcd: %w", err)
		}
		if put.Succeeded {
			s.compact(ctx, put.Header.Revision)
			return nil
		}
	}
}

// compact drops old revisions. By default etcd keeps them all, and marks alone
// would fill its 2 GB in a day.
func (s *etcdStore) compact(ctx context.Context, revision int64) {
	s.mu.Lock()
	stale, due := s.stale, time.Since(s.noted) >= etcdHistory
	if due {
		s.stale, s.noted = revision, time.Now()
	}
	s.mu.Unlock()
	if due && stale > 0 {
		// This fails if another coordinator got there first; any other failure is made good next time.
		_, _ = s.client.Compact(ctx, stale)
	}
}

func (s *etcdStore) Follow(ctx context.Context, seen func(string, []byte)) error {
	ctx, cancel := context.WithCancel(etcd.WithRequireLeader(ctx))
	defer cancel()
	revision, err := s.list(ctx, seen)
	if err != nil {
		return err
	}
	// An etcd that has restarted may have an older disk. The client would resume the watch, and hear nothing.
	go func() {
		s.client.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
		cancel()
	}()
	for changes := range s.client.Watch(ctx, s.prefix, etcd.WithPrefix(), etcd.WithRev(revision+1), etcd.WithFilterDelete()) {
		if err := changes.Err(); err != nil {
			return fmt.Errorf("watch etcd: %w", err)
		}
		for _, event := range changes.Events {
			seen(strings.TrimPrefix(string(event.Kv.Key), s.prefix), event.Kv.Value)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.New("etcd ended the watch")
}

func (s *etcdStore) Close() error { return s.client.Close() }
