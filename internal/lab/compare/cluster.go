package compare

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// settings go with each query, and take the threads. The limits are only raised so that slow links and many
// shards do not fail a query. With fewer threads than shards, a subquery would wait for their round trips one after another.
const settings = "max_threads=%d&max_distributed_connections=65536&connect_timeout_with_failover_ms=60000&send_timeout=86400&receive_timeout=86400"

// serverConfig takes the host, the two ports, the folder and the clusters. It is also the file of users.
const serverConfig = `<yandex>
  <listen_host>%s</listen_host> <http_port>%s</http_port> <tcp_port>%s</tcp_port>
  <path>%s/</path>
  <logger><console>1</console><level>warning</level></logger>
  <timezone>UTC</timezone>
  <mark_cache_size>5368709120</mark_cache_size>
  <max_concurrent_queries>0</max_concurrent_queries> <max_connections>65536</max_connections>
  <users><default>
    <password/> <profile>default</profile> <quota>default</quota>
    <networks><ip>127.0.0.0/8</ip></networks>
  </default></users>
  <quotas><default/></quotas>
  <profiles><default/></profiles>
  <remote_servers>%s</remote_servers>
</yandex>
`

const shardConfig = `
    <shard><replica>
      <host>%s</host> <port>%s</port> <default_database>shard%d</default_database> <compression>true</compression>
    </replica></shard>`

const columns = "(key String, requests UInt64, bytes_saved UInt64, misses UInt64, bytes_missed UInt64, hash UInt64 MATERIALIZED cityHash64(key))"

// A cluster is two ClickHouse servers. One holds every branch's counts, each in
// a database of its own. The other has the Distributed tables, and reaches each
// of those shards over that branch's link.
type cluster struct {
	centre, shards server
	sites          []launch.Site
	relays         []*relay
	// tables names a Distributed table for each set of shards that is asked about, by that set's configuration.
	tables map[string]string
}

// A server is a running ClickHouse, known by the HOST:PORT of each protocol, with the settings of its queries.
type server struct{ http, native, settings string }

func findClickHouse() (path string, err error) {
	// Debian keeps servers where an ordinary user's PATH does not look.
	for _, name := range []string{"clickhouse-server", "/usr/sbin/clickhouse-server"} {
		path, err = exec.LookPath(name)
		if err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("install ClickHouse (on Debian: apt-get install clickhouse-server): %w", err)
}

// start starts servers that end with the fleet. Call close even if it fails.
func (c *cluster) start(ctx context.Context, program string, fleet *launch.Fleet, asks []operators.Ask, unshaped bool) (err error) {
	c.shards, err = startServer(ctx, program, fleet, "shards", "")
	if err != nil {
		return err
	}
	for _, site := range fleet.Sites {
		addr, err := fleet.NewAddress()
		if err != nil {
			return err
		}
		if unshaped {
			site.Shape = netmodel.Shape{}
		}
		r, err := newRelay(site.Shape, addr, c.shards.native)
		if err != nil {
			return err
		}
		c.relays = append(c.relays, r)
	}
	var clusters strings.Builder
	c.tables = map[string]string{}
	for _, ask := range append([]operators.Ask{{}}, asks...) {
		if shards := c.shardsOf(ask.Question); c.tables[shards] == "" {
			c.tables[shards] = fmt.Sprint("branches", len(c.tables))
			fmt.Fprintf(&clusters, "<%s>%s</%[1]s>", c.tables[shards], shards)
		}
	}
	c.centre, err = startServer(ctx, program, fleet, "centre", clusters.String())
	return err
}

// shardsOf returns the configuration of the shards that a question is about.
func (c *cluster) shardsOf(q client.Question) string {
	var shards strings.Builder
	for i, site := range c.sites {
		if operators.Covers(q, site.Region) {
			host, port, _ := net.SplitHostPort(c.relays[i].listener.Addr().String())
			fmt.Fprintf(&shards, shardConfig, host, port, site.Index)
		}
	}
	return shards.String()
}

func (c *cluster) tableFor(q client.Question) table { return table{c.centre, c.tables[c.shardsOf(q)]} }

func (c *cluster) close() {
	for _, r := range c.relays {
		r.listener.Close()
	}
}

func startServer(ctx context.Context, program string, fleet *launch.Fleet, name, clusters string) (s server, err error) {
	s.settings = fmt.Sprintf(settings, max(4, len(fleet.Sites)))
	s.http, err = fleet.NewAddress()
	if err != nil {
		return s, err
	}
	s.native, err = fleet.NewAddress()
	if err != nil {
		return s, err
	}
	dir, err := os.MkdirTemp(filepath.Join(fleet.Dir, "data"), "clickhouse+")
	if err != nil {
		return s, err
	}
	host, httpPort, _ := net.SplitHostPort(s.http)
	_, nativePort, _ := net.SplitHostPort(s.native)
	config := filepath.Join(dir, "config.xml")
	if err := os.WriteFile(config, fmt.Appendf(nil, serverConfig, host, httpPort, nativePort, dir, clusters), 0o644); err != nil {
		return s, err
	}
	process := fleet.AddGuest(name, program, []string{"clickhouse-server", "--config-file", config}, "http://"+s.http+"/ping")
	if err := process.Start(); err != nil {
		return s, err
	}
	return s, process.WaitReady(ctx)
}

// load gives each shard the rows that its branch is loaded with, and opens the
// connections, as Treetop's are open before anyone asks.
func (c *cluster) load(ctx context.Context, w *workload.Workload) error {
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for i, b := range w.Branches {
		group.Go(func() error {
			database := fmt.Sprint("shard", i)
			table := database + ".counts"
			// Small granules let a shard fetch a few scattered keys without reading most of the others.
			const engine = " ENGINE = SummingMergeTree ORDER BY key SETTINGS index_granularity = 1024"
			if err := c.shards.run(loading, "CREATE DATABASE "+database, "CREATE TABLE "+table+columns+engine); err != nil {
				return err
			}
			// Few large parts, as ClickHouse likes them.
			const insertRows = 500_000
			var rows []workload.Update
			for n := uint64(1); n <= b.LoadBatches; n++ {
				rows = w.AppendBatch(rows, i, n)
				if len(rows) < insertRows && n < b.LoadBatches {
					continue
				}
				if _, err := c.shards.query(loading, "INSERT INTO "+table+" FORMAT TabSeparatedWithNames", w.AppendTSV(nil, rows)); err != nil {
					return err
				}
				rows = rows[:0]
			}
			// One row for each key, as the ways that take a shard's largest rows need.
			return c.shards.run(loading, "OPTIMIZE TABLE "+table+" PARTITION tuple() FINAL")
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, name := range c.tables {
		if err := c.centre.run(ctx, "CREATE TABLE "+name+columns+" ENGINE = Distributed("+name+", '', counts)"); err != nil {
			return err
		}
		// One table at a time, since a query holds several open files for each of its shards.
		group, opening := errgroup.WithContext(ctx)
		for range inFlight {
			group.Go(func() error { return c.centre.run(opening, "SELECT count() FROM "+name+" WHERE key = ''") })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func (s server) run(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		if _, err := s.query(ctx, sql, nil); err != nil {
			return err
		}
	}
	return nil
}

// query returns the lines of a statement's result.
func (s server) query(ctx context.Context, sql string, data []byte) ([]string, error) {
	body := io.MultiReader(strings.NewReader(sql+"\n"), bytes.NewReader(data))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+s.http+"/?"+s.settings, body)
	if err != nil {
		return nil, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("ClickHouse refused %.100q: %.500s", sql, text)
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), nil
}
