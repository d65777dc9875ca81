package etcdtest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

// A Cluster is an etcd of several members.
type Cluster struct {
	Members []*Server
	t       testing.TB
}

// StartCluster is Start for several members, which elect leaders at etcd's usual pace.
func StartCluster(t testing.TB, size int, flags ...string) *Cluster {
	t.Helper()
	c := &Cluster{t: t}
	var members []string
	for i := range size {
		s := newServer(t, fmt.Sprint("m", i), flags)
		c.Members, members = append(c.Members, s), append(members, s.members)
	}
	for _, s := range c.Members {
		s.members = strings.Join(members, ",")
		s.launch()
	}
	for _, s := range c.Members {
		s.awaitHealth()
	}
	return c
}

// URLs returns the address of each member.
func (c *Cluster) URLs() (urls []string) {
	for _, s := range c.Members {
		urls = append(urls, s.URL)
	}
	return urls
}

// Dial returns a client, which ends with the test.
func Dial(t testing.TB, config etcd.Config) *etcd.Client {
	t.Helper()
	config.Logger = zap.NewNop()
	client, err := etcd.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// Leader waits until a running member leads, and returns it.
func (c *Cluster) Leader() (leader *Server) {
	c.t.Helper()
	c.retry(func(ctx context.Context, client *etcd.Client) error {
		for _, s := range c.Members {
			if s.process == nil {
				continue
			}
			if got, err := client.Status(ctx, s.URL); err == nil && got.Leader == got.Header.MemberId {
				leader = s
				return nil
			}
		}
		return errors.New("no member leads")
	})
	return leader
}

// Replace brings a killed member back with an empty disk, by etcd's own procedure: it is removed,
// added as a learner, and promoted once it has caught up.
func (c *Cluster) Replace(s *Server) {
	c.t.Helper()
	s.Wipe()
	c.changeMember(s, func(ctx context.Context, client *etcd.Client, m *etcdserverpb.Member) (err error) {
		if m != nil && !m.IsLearner {
			_, err = client.MemberRemove(ctx, m.ID)
			m = nil
		}
		if m == nil && err == nil {
			_, err = client.MemberAddAsLearner(ctx, []string{s.peer})
		}
		return err
	})
	s.flags = append(slices.Clip(s.flags), "--initial-cluster-state=existing")
	s.launch()
	c.changeMember(s, func(ctx context.Context, client *etcd.Client, m *etcdserverpb.Member) (err error) {
		if m.GetIsLearner() {
			_, err = client.MemberPromote(ctx, m.ID)
		}
		return err
	})
	s.awaitHealth()
}

// changeMember retries a step that is given the cluster's entry for a server, or nil if it has none.
func (c *Cluster) changeMember(s *Server, step func(context.Context, *etcd.Client, *etcdserverpb.Member) error) {
	c.t.Helper()
	c.retry(func(ctx context.Context, client *etcd.Client) error {
		list, err := client.MemberList(ctx)
		if err != nil {
			return err
		}
		for _, m := range list.Members {
			if slices.Contains(m.PeerURLs, s.peer) {
				return step(ctx, client, m)
			}
		}
		return step(ctx, client, nil)
	})
}

// retry repeats a step until it succeeds. etcd refuses changes for some seconds after a member has
// come or gone.
func (c *Cluster) retry(step func(context.Context, *etcd.Client) error) {
	c.t.Helper()
	client := Dial(c.t, etcd.Config{Endpoints: c.URLs()})
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		err := step(ctx, client)
		cancel()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			c.t.Fatal(err)
		}
	}
}
