package roster

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// etcdTimeout is how long one call waits for an etcd that is down.
const etcdTimeout = 5 * time.Second

// A call rests for leaderRest each time that leaderTries members have had no leader, as during an election.
const (
	leaderTries = 3
	leaderRest  = 50 * time.Millisecond
)

// A call goes to another member too if it has no reply after memberPatience, and patiencePerByte for what it writes.
const (
	memberPatience  = 100 * time.Millisecond
	patiencePerByte = 200 * time.Nanosecond
	// mostPatience leaves time for several more calls after an election.
	mostPatience = 600 * time.Millisecond
)

type etcdStore struct {
	client    *etcd.Client
	prefix    string
	compactor *compactor
}

// OpenEtcd returns the store that several coordinators share, under a prefix of
// etcd's keys. It does not wait for etcd. security is nil, or is called for each connection.
func OpenEtcd(endpoints []string, prefix string, security func() (*tls.Config, error), log *slog.Logger) (Store, error) {
	// gRPC would otherwise wait up to two minutes to notice that etcd is back.
	retry := backoff.DefaultConfig
	retry.BaseDelay, retry.MaxDelay = 100*time.Millisecond, 2*time.Second
	options := []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 5 * time.Second}), grpc.WithChainUnaryInterceptor(keepCause, seekLeader)}
	if security != nil {
		options = append(options, grpc.WithTransportCredentials(freshTLS{credentials.NewTLS(nil), security}))
	}
	client, err := etcd.New(etcd.Config{
		Endpoints:            endpoints,
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: 5 * time.Second,
		DialOptions:          options,
		Logger:               zap.NewNop(),
	})
	if err != nil {
		return nil, fmt.Errorf("etcd: %w", err)
	}
	return &etcdStore{client: client, prefix: prefix, compactor: newCompactor(client, prefix+fleetstate.HeadKey, log)}, nil
}

// freshTLS gets its settings anew for each connection, so that etcd can change its authority while coordinators run.
type freshTLS struct {
	credentials.TransportCredentials
	config func() (*tls.Config, error)
}

func (f freshTLS) Clone() credentials.TransportCredentials { return f }

func (f freshTLS) ClientHandshake(ctx context.Context, authority string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config, err := f.config()
	if err != nil {
		return nil, nil, err
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, conn)
}

// Beside returns the store under another prefix of the same etcd. It is closed with the first.
func Beside(shared Store, prefix string) Store {
	other := *shared.(*etcdStore)
	other.prefix = prefix
	return &other
}

// keepCause keeps gRPC's reason for a call that timed out, such as a certificate that it does not trust.
// etcd's client replaces an error that has a gRPC status with the context's own, which says nothing.
func keepCause(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	err := call(ctx, method, request, reply, conn, options...)
	if status.Code(err) == codes.DeadlineExceeded {
		return errors.New(status.Convert(err).Message())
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

func (s *etcdStore) Read(ctx context.Context, prefixes ...string) (records, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	var gets []etcd.Op
	for _, prefix := range prefixes {
		gets = append(gets, etcd.OpGet(s.prefix+prefix, etcd.WithPrefix()))
	}
	got, err := atAnyMember(ctx, memberPatience, nil, func(ctx context.Context) (*etcd.TxnResponse, error) {
		return s.client.Txn(ctx).Then(gets...).Commit()
	})
	if err != nil {
		return nil, fmt.Errorf("read from etcd: %w", err)
	}
	found := records{}
	for _, response := range got.Responses {
		for _, kv := range response.GetResponseRange().GetKvs() {
			found[strings.TrimPrefix(string(kv.Key), s.prefix)] = append([]byte{}, kv.Value...)
		}
	}
	return found, nil
}

// atAnyMember returns the first reply to a transaction that is safe to repeat. gRPC sends calls to the
// members in turn, and takes 15 s to drop one that has gone silent. So while there is no reply, the
// transaction is sent again, at growing intervals. In case etcd is only slow, the first
// call is never given up, and only one other runs beside it. It is also sent again as soon as awaitLeader returns, unless that is nil.
func atAnyMember(ctx context.Context, patience time.Duration, awaitLeader func(context.Context), send func(context.Context) (*etcd.TxnResponse, error)) (*etcd.TxnResponse, error) {
	type outcome struct {
		reply *etcd.TxnResponse
		err   error
	}
	// Only the first outcome is read, so any others are dropped.
	first := make(chan outcome, 1)
	start := func() context.CancelFunc {
		call, giveUp := context.WithCancel(ctx)
		go func() {
			reply, err := send(call)
			// The client does not repeat a transaction whose member or leader has gone.
			for isTransient(err) && sleep(call, leaderRest) {
				reply, err = send(call)
			}
			if givenUp := call.Err() != nil && ctx.Err() == nil; !givenUp {
				select {
				case first <- outcome{reply, err}:
				default:
				}
			}
		}()
		return giveUp
	}
	endFirst, endOther := start(), func() {}
	defer endFirst()
	waiting, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	elected := make(chan struct{}, 1)
	for ; ; patience = min(2*patience, mostPatience) {
		select {
		case got := <-first:
			endOther()
			return got.reply, got.err
		case <-elected:
			patience = memberPatience
		case <-time.After(patience):
			if await := awaitLeader; await != nil {
				awaitLeader = nil
				go func() { await(waiting); signal(elected) }()
			}
		}
		endOther()
		endOther = start()
	}
}

// awaitLeader returns once etcd has a leader that works. A write that a member has passed to a dead leader
// is lost without a word, but a read ends as soon as the next is elected.
func (s *etcdStore) awaitLeader(ctx context.Context) { _, _ = s.Read(ctx, marksTxnKey) }

func isTransient(err error) bool {
	known, _ := errors.AsType[rpctypes.EtcdError](err)
	return status.Code(err) == codes.Unavailable || known.Code() == codes.Unavailable
}

// largestCompared is the longest value that a transaction carries only to compare it. etcd counts that against its limit on a request.
const largestCompared = 32 << 10

// hasValue returns the condition that a record has a value, or nil if it is already known to have another.
// It compares values and not revisions, since an etcd that was restored uses its revisions again. A long value is
// compared here, and the condition is that the record has not been written since.
func (s *etcdStore) hasValue(ctx context.Context, key string, value []byte) (*etcd.Cmp, error) {
	key = s.prefix + key
	switch {
	case value == nil:
		return new(etcd.Compare(etcd.CreateRevision(key), "=", 0)), nil
	case len(value) <= largestCompared:
		return new(etcd.Compare(etcd.Value(key), "=", string(value))), nil
	}
	found, err := s.client.Get(ctx, key)
	if err != nil || len(found.Kvs) == 0 || !bytes.Equal(found.Kvs[0].Value, value) {
		return nil, err
	}
	return new(etcd.Compare(etcd.ModRevision(key), "=", found.Kvs[0].ModRevision)), nil
}

func (s *etcdStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, etcdTimeout)
	defer cancel()
	var conditions []etcd.Cmp
	for key, value := range txn.If {
		condition, err := s.hasValue(ctx, key, value)
		if err != nil {
			return false, fmt.Errorf("write to etcd: %w", err)
		} else if condition == nil {
			return false, nil
		}
		conditions = append(conditions, *condition)
	}
	var writes []etcd.Op
	size := 0
	for key, value := range txn.Put {
		size += len(key) + len(value)
		if value == nil {
			writes = append(writes, etcd.OpDelete(s.prefix+key))
		} else {
			writes = append(writes, etcd.OpPut(s.prefix+key, string(value)))
		}
	}
	applied, err := s.commit(ctx, txn, size, conditions, writes)
	if err != nil || applied {
		s.compactor.wrote(size, err)
	}
	if err != nil {
		return false, fmt.Errorf("write to etcd: %w", err)
	}
	return applied, nil
}

// commit repeats a transaction that compares a record and gives it a random value. Only one of the
// calls can apply it, and the others find that value, unless another writer has come since.
func (s *etcdStore) commit(ctx context.Context, txn fleetstate.Txn, size int, conditions []etcd.Cmp, writes []etcd.Op) (applied bool, _ error) {
	for _, key := range []string{fleetstate.HeadKey, marksTxnKey} {
		if _, compared := txn.If[key]; !compared || txn.Put[key] == nil {
			continue
		}
		isApplied := etcd.OpTxn([]etcd.Cmp{etcd.Compare(etcd.Value(s.prefix+key), "=", string(txn.Put[key]))}, nil, nil)
		done, err := atAnyMember(ctx, memberPatience+time.Duration(size)*patiencePerByte, s.awaitLeader, func(ctx context.Context) (*etcd.TxnResponse, error) {
			return s.client.Txn(ctx).If(conditions...).Then(writes...).Else(isApplied).Commit()
		})
		return err == nil && (done.Succeeded || done.Responses[0].GetResponseTxn().GetSucceeded()), err
	}
	// Tickets can be repeated too. One that is written again after its deletion only expires.
	if len(txn.If) == 0 && len(fleetstate.Under(txn.Put, queueKey)) == len(txn.Put) {
		_, err := atAnyMember(ctx, memberPatience, s.awaitLeader, func(ctx context.Context) (*etcd.TxnResponse, error) {
			return s.client.Txn(ctx).Then(writes...).Commit()
		})
		return err == nil, err
	}
	done, err := s.client.Txn(ctx).If(conditions...).Then(writes...).Commit()
	return err == nil && done.Succeeded, err
}

// Trouble says why etcd's history is not being compacted, or is nil.
func (s *etcdStore) Trouble() error { return s.compactor.Trouble() }

func (s *etcdStore) Close() error {
	s.compactor.stop()
	return s.client.Close()
}
