package launch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
)

// Etcd is a member of the etcd that the coordinators share.
type Etcd struct {
	*Process
	URL, Dir string
}

// Leads reports whether the member is etcd's leader.
func (e *Etcd) Leads(ctx context.Context) (bool, error) {
	metrics, err := get(ctx, e.http, e.URL+"/metrics", "")
	return bytes.Contains(metrics, []byte("\netcd_server_is_leader 1")), err
}

// etcdAddresses returns where a member serves clients, and where it serves the other members.
func (f *Fleet) etcdAddresses(member int) (clients, peers string, err error) {
	switch len(f.spec.EtcdAt) {
	case 0:
		clients, err = f.addresses.next()
	case 1:
		clients = f.spec.EtcdAt[0]
	default:
		host, port, _ := net.SplitHostPort(f.spec.EtcdAt[member]) // the layout has checked it
		number, err := strconv.Atoi(port)
		return f.spec.EtcdAt[member], net.JoinHostPort(host, strconv.Itoa(number+1)), err
	}
	peers, noPeers := f.addresses.next()
	return clients, peers, errors.Join(err, noPeers)
}

// addEtcd records where the members of etcd are, and lays out those that run here.
func (f *Fleet) addEtcd(here []bool) error {
	var clients, peers, cluster []string
	for i := range here {
		client, peer, err := f.etcdAddresses(i)
		if err != nil {
			return err
		}
		clients, peers, cluster = append(clients, client), append(peers, peer), append(cluster, fmt.Sprintf("lab%d=http://%s", i, peer))
		f.etcdURLs = append(f.etcdURLs, "http://"+client)
	}
	listen := func(addr string) string {
		return "http://" + strings.Replace(ListenAddress(addr), "localhost", "127.0.0.1", 1)
	}
	for i := range here {
		if !here[i] {
			continue
		}
		path, err := exec.LookPath("etcd")
		if err != nil {
			return fmt.Errorf("several coordinators need etcd (on Debian: apt-get install etcd-server): %w", err)
		}
		name := fmt.Sprint("etcd+", i)
		m := &Etcd{URL: f.etcdURLs[i], Dir: f.dataDir(name)}
		m.Process = f.addProcess(name, path, []string{"etcd", "--name", fmt.Sprint("lab", i), "--data-dir", m.Dir,
			"--listen-client-urls", listen(clients[i]), "--advertise-client-urls", m.URL,
			"--listen-peer-urls", listen(peers[i]), "--initial-advertise-peer-urls", "http://" + peers[i], "--initial-cluster", strings.Join(cluster, ","),
			"--auto-compaction-retention", "5m",
		}, m.URL+"/health", "ETCD_UNSUPPORTED_ARCH="+runtime.GOARCH)
		f.EtcdMembers = append(f.EtcdMembers, m)
		f.Etcd = f.EtcdMembers[0]
	}
	return nil
}
