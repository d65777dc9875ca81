package roster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

// A filler writes one record again and again, as a coordinator saves its marks.
type filler struct {
	*testing.T
	store *etcdStore
}

const fillBytes = 512 << 10

func newFiller(t *testing.T, config etcd.Config) filler {
	client := etcdtest.Dial(t, config)
	c := newCompactor(client, "treetop/head", slog.New(slog.NewTextHandler(t.Output(), nil)))
	t.Cleanup(c.stop)
	return filler{t, &etcdStore{client: client, prefix: "treetop/", compactor: c}}
}

func (f filler) write() error {
	value := make([]byte, fillBytes)
	rand.Read(value)
	_, err := f.store.Commit(f.Context(), fleetstate.Txn{Put: fleetstate.Records{"marks": value}})
	return err
}

func (f filler) fill(bytes int) {
	f.Helper()
	for range bytes / fillBytes {
		if err := f.write(); err != nil {
			f.Fatal(err)
		}
	}
}

func (f filler) await(what string, holds func() bool) {
	f.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("gave up waiting until %s; the trouble is %v", what, f.store.Trouble())
		}
	}
}

func quota(bytes int) string { return fmt.Sprint("--quota-backend-bytes=", bytes) }

func TestCompactionKeepsUpWithWritesThatWouldFillEtcd(t *testing.T) {
	t.Parallel()
	f := newFiller(t, etcd.Config{Endpoints: []string{etcdtest.Start(t, quota(5*historyBytes)).URL}})
	f.fill(10 * historyBytes)
	if err := f.store.Trouble(); err != nil {
		t.Error(err)
	}
}

func TestAFullEtcdTakesWritesAgainByItself(t *testing.T) {
	t.Parallel()
	for _, down := range []int{0, 1} {
		t.Run(fmt.Sprint(down, " of 3 down"), func(t *testing.T) {
			t.Parallel()
			cluster := etcdtest.StartCluster(t, 3, quota(8<<20))
			for range down {
				cluster.Leader().Kill()
			}
			f := newFiller(t, etcd.Config{Endpoints: cluster.URLs()})
			for range 2 {
				f.await("etcd is full", func() bool { return errors.Is(f.write(), rpctypes.ErrNoSpace) })
				f.await("it takes writes", func() bool { return errors.Join(f.write(), f.write()) == nil })
			}
			f.await("the trouble is over", func() bool { return f.store.Trouble() == nil })
		})
	}
}

// asUser turns on etcd's authentication. It returns its root, and a user who has only the prefix.
func asUser(t *testing.T, url string) (root *etcd.Client, user filler) {
	ctx, c := t.Context(), etcdtest.Dial(t, etcd.Config{Endpoints: []string{url}})
	do := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, name := range []string{"root", "treetop"} {
		do(c.RoleAdd(ctx, name))
		do(c.UserAdd(ctx, name, name))
		do(c.UserGrantRole(ctx, name, name))
	}
	do(c.RoleGrantPermission(ctx, "treetop", "treetop/", "treetop0", etcd.PermissionType(etcd.PermReadWrite)))
	do(c.AuthEnable(ctx))
	as := func(name string) etcd.Config {
		return etcd.Config{Endpoints: []string{url}, Username: name, Password: name}
	}
	return etcdtest.Dial(t, as("root")), newFiller(t, as("treetop"))
}

func TestAUserWhoMayNotCompactSaysSoUntilSomebodyElseDoes(t *testing.T) {
	t.Parallel()
	root, f := asUser(t, etcdtest.Start(t).URL)
	if _, err := f.store.client.Compact(t.Context(), 1); err == nil {
		t.Skip("this etcd is old enough to let any user compact it")
	}
	f.fill(2 * historyBytes)
	f.await("it says so", func() bool { return f.write() == nil && errors.Is(f.store.Trouble(), errMayNotCompact) })
	now, err := root.Get(t.Context(), "any")
	if err == nil {
		_, err = root.Compact(t.Context(), now.Header.Revision)
	}
	if err != nil {
		t.Fatal(err)
	}
	f.await("it has seen that", func() bool { return f.write() == nil && f.store.Trouble() == nil })
}

func TestAUserWhoMayNotEmptyAFullEtcdNamesTheCommands(t *testing.T) {
	t.Parallel()
	_, f := asUser(t, etcdtest.Start(t, quota(4<<20)).URL)
	f.await("it says so", func() bool { return f.write() != nil && f.store.Trouble() != nil })
	if got := f.store.Trouble().Error(); !strings.Contains(got, "etcdctl alarm disarm") {
		t.Error(got)
	}
}
