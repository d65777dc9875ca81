package roster

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/fernway/treetop/internal/roster/etcdtest"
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
