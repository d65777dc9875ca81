package roster

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

// A member that is cut off from its peers refuses a call that requires a leader, and holds any other.
func TestOneMemberOfEtcdWithoutALeaderStopsNoChange(t *testing.T) {
	healthy := etcdtest.Start(t)
	var refusedWrites atomic.Int64
	cutOff := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		ctx := call.Context()
		if !slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader) {
			<-ctx.Done()
		} else if method, _ := grpc.Method(ctx); method == "/etcdserverpb.KV/Txn" {
			refusedWrites.Add(1)
		}
		return rpctypes.ErrGRPCNoLeader
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go cutOff.Serve(listener)
	defer cutOff.Stop()
	store, err := OpenEtcd([]string{healthy.URL, "http://" + listener.Addr().String()}, "test/", nil, quiet)
	check(t, err)
	defer store.Close()

	for i := 0; i < 10 || refusedWrites.Load() == 0; i++ {
		ctx, cancel := context.WithTimeout(t.Context(), 6*etcdTimeout)
		err := Update(ctx, store, "key", func([]byte) ([]byte, error) { return []byte(strconv.Itoa(i)), nil })
		cancel()
		if err != nil {
			t.Fatalf("change %d: %v", i, err)
		}
	}
}

// A silentMember never replies. If it has others, it first passes each transaction on to them.
type silentMember struct {
	etcdserverpb.UnimplementedKVServer
	others etcdserverpb.KVClient
	// wrote is called for each write of the head, once that has been passed on.
	wrote func()
}

func (m *silentMember) Txn(ctx context.Context, txn *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	if m.others != nil {
		_, _ = m.others.Txn(ctx, txn)
	}
	if slices.ContainsFunc(txn.Success, func(op *etcdserverpb.RequestOp) bool {
		return string(op.GetRequestPut().GetKey()) == "test/"+fleetstate.HeadKey
	}) {
		m.wrote()
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOneSilentMemberOfEtcdStopsNoChangeAndRepeatsNone(t *testing.T) {
	for _, story := range []string{"the call is lost", "the reply is lost", "the reply is lost, and another edit follows"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			healthy := etcdtest.Start(t)
			ledger := func(members ...string) *Ledger {
				store, err := OpenEtcd(members, "test/", nil, quiet)
				check(t, err)
				t.Cleanup(func() { store.Close() })
				return started(t, newMemoryStore(), store)
			}
			var held, edits atomic.Int64
			var following sync.Mutex
			other, member := ledger(healthy.URL), &silentMember{}
			member.wrote = func() {
				following.Lock()
				defer following.Unlock()
				if n := held.Add(1); strings.HasSuffix(story, "follows") {
					_, err := other.SetRoster(t.Context(), rosterOf(t, fmt.Sprint("other", n)), client.RosterEdit{Remove: true})
					if err == nil {
						edits.Add(1)
					}
				}
			}
			if story != "the call is lost" {
				member.others = etcdserverpb.NewKVClient(etcdtest.Dial(t, etcd.Config{Endpoints: []string{healthy.URL}}).ActiveConnection())
			}
			server := grpc.NewServer(grpc.WaitForHandlers(true))
			etcdserverpb.RegisterKVServer(server, member)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			check(t, err)
			go server.Serve(listener)
			defer server.Stop()

			l := ledger(healthy.URL, "http://"+listener.Addr().String())
			for batch := uint64(1); batch < 4 || held.Load() == 0; batch++ {
				name := fmt.Sprint("b", batch)
				change, err := l.SetRoster(t.Context(), rosterOf(t, name), client.RosterEdit{Remove: true})
				if err != nil || !slices.Equal(change.Added, []string{name}) {
					t.Fatalf("adding %s: %+v, %v", name, change, err)
				}
				edits.Add(1)
				wantAnswer(t, "after it", ask(t, l, "1", batch), "exact")
			}
			server.Stop()
			check(t, other.Refresh(t.Context()))
			if got := other.Roster().Version; got != edits.Load() {
				t.Errorf("%d edits have made version %d", edits.Load(), got)
			}
		})
	}
}

func TestATicketDoesNotWaitForASilentMember(t *testing.T) {
	healthy := etcdtest.Start(t)
	var held atomic.Int64
	silent := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, call grpc.ServerStream) error {
		held.Add(1)
		<-call.Context().Done()
		return call.Context().Err()
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go silent.Serve(listener)
	defer silent.Stop()
	store, err := OpenEtcd([]string{healthy.URL, "http://" + listener.Addr().String()}, "test/", nil, quiet)
	check(t, err)
	defer store.Close()
	for l := NewLedger(store, quiet); held.Load() < 3; {
		ticket, err := l.joinQueue(t.Context(), 0)
		check(t, err)
		l.leaveQueue(t.Context(), ticket)
	}
}

type forbiddenStore struct{ Store }

func (forbiddenStore) Read(context.Context, ...string) (records, error) {
	return nil, fmt.Errorf("read from etcd: %w", rpctypes.ErrPermissionDenied)
}

func TestAStartNeedsNoRightToTheEarliestPrefix(t *testing.T) {
	check(t, MoveEarliest(t.Context(), forbiddenStore{}, newMemoryStore()))
}

// The roster is both compared and written, and twice its size is more than etcd takes in a request.
func TestALargeRosterOfTheEarliestReleaseMoves(t *testing.T) {
	present, err := OpenEtcd([]string{etcdtest.Start(t).URL}, "present/", nil, quiet)
	check(t, err)
	defer present.Close()
	earliest, large := Beside(present, "earliest/"), []byte(`{"csv":"`+strings.Repeat("x", 1<<20)+`"}`)
	check(t, putAll(t.Context(), earliest, records{"roster": large}))
	stale := fleetstate.Txn{If: records{"roster": large[1:]}, Put: records{"roster": []byte("{}")}}
	if applied, err := earliest.Commit(t.Context(), stale); applied || err != nil {
		t.Fatalf("a write over another value gave %v, %v", applied, err)
	}
	check(t, MoveEarliest(t.Context(), earliest, present))
	moved, err := present.Read(t.Context(), "roster")
	check(t, err)
	if !slices.Equal(moved["roster"], large) {
		t.Errorf("the moved roster has %d bytes, want %d", len(moved["roster"]), len(large))
	}
}

// BenchmarkElection measures by how much a write of marks, or a read and then a write, outlasts the election that holds it up.
func BenchmarkElection(b *testing.B) {
	for _, story := range []string{"killed/write", "killed/read", "paused/write", "paused/read"} {
		b.Run(story, func(b *testing.B) {
			cluster := etcdtest.StartCluster(b, 3)
			store := opened(b)(OpenEtcd(cluster.URLs(), "test/", nil, quiet))
			l, status := started(b, newMemoryStore(), store), etcdtest.Dial(b, etcd.Config{Endpoints: cluster.URLs()})
			var elections, beyond, worst time.Duration
			for batch := uint64(1); b.Loop(); batch++ {
				for i := range 3000 {
					l.Raise(fmt.Sprint("b", i), branchmark.Mark{Progress: branchmark.Progress{"p": batch}})
				}
				leader := cluster.Leader()
				follower := cluster.Members[(slices.Index(cluster.Members, leader)+1)%3]
				old, err := status.Status(b.Context(), follower.URL)
				check(b, err)
				leader.Pause()
				if strings.HasPrefix(story, "killed") {
					leader.Kill()
				}
				struck, elected := time.Now(), make(chan time.Time)
				go func() {
					for {
						if now, err := status.Status(b.Context(), follower.URL); err != nil || now.Leader != 0 && now.Leader != old.Leader {
							elected <- time.Now()
							return
						}
						time.Sleep(5 * time.Millisecond)
					}
				}()
				if strings.HasSuffix(story, "read") {
					check(b, l.Refresh(b.Context()))
				}
				check(b, l.Save(b.Context()))
				saved, at := time.Now(), <-elected
				elections, beyond, worst = elections+at.Sub(struck), beyond+saved.Sub(at), max(worst, saved.Sub(at))
				leader.Kill()
				leader.Restart()
				time.Sleep(3 * time.Second) // for the client to connect again
			}
			b.ReportMetric(float64(elections.Milliseconds())/float64(b.N), "election-ms")
			b.ReportMetric(float64(beyond.Milliseconds())/float64(b.N), "beyond-ms")
			b.ReportMetric(float64(worst.Milliseconds()), "worst-beyond-ms")
		})
	}
}
