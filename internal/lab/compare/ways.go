package compare

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fernway/treetop/client"
)

// A way is one way to get a top list from ClickHouse.
type way struct {
	name  string
	exact bool
	// ask gets the list from a Distributed table of the question's branches.
	ask func(ctx context.Context, t table, q client.Question) ([]entry, error)
}

const zstd = " SETTINGS network_compression_method = 'zstd'"

// ways has the query as one would first write it, and then ever cheaper ones.
var ways = []way{
	{"plain", true, func(ctx context.Context, t table, q client.Question) ([]entry, error) {
		return t.entries(ctx, topSums(q, "key", t.rows(q), q.K))
	}},
	{"zstd", true, func(ctx context.Context, t table, q client.Question) ([]entry, error) {
		return t.entries(ctx, topSums(q, "key", t.rows(q), q.K)+zstd)
	}},
	{"hashes", true, func(ctx context.Context, t table, q client.Question) ([]entry, error) {
		return t.recount(ctx, q, topSums(q, "hash", t.rows(q), q.K))
	}},
	{"recount", false, func(ctx context.Context, t table, q client.Question) ([]entry, error) {
		return t.recount(ctx, q, topSums(q, "hash", t.leaders(q, "hash", 10*q.K), shardSize(q.K)))
	}},
	{"leaders", false, func(ctx context.Context, t table, q client.Question) ([]entry, error) {
		return t.entries(ctx, topSums(q, "key", t.leaders(q, "key", shardSize(q.K)), q.K)+zstd)
	}},
}

// Ways returns the names that Contest.Ways may have.
func Ways() (names []string) {
	for _, w := range ways {
		names = append(names, w.name)
	}
	return names
}

func findWays(names []string) (found []way, err error) {
	for _, name := range names {
		i := slices.Index(Ways(), name)
		if i < 0 {
			return nil, fmt.Errorf("the ways are %s, not %q", strings.Join(Ways(), ", "), name)
		}
		found = append(found, ways[i])
	}
	return found, nil
}

// topSums is a query for the n items with the largest sums among some rows.
func topSums(q client.Question, item, rows string, n int) string {
	return fmt.Sprintf("SELECT %s, sum(%s) AS total FROM %s GROUP BY %[1]s ORDER BY total DESC LIMIT %[4]d", item, q.By, rows, n)
}

// A table is a Distributed table at the asking server.
type table struct {
	server
	name string
}

// condition selects the rows that a question ranks.
func condition(q client.Question) string {
	if q.Prefix == "" {
		return q.By + " > 0"
	}
	// A range of the primary key, so that ClickHouse reads no other rows.
	return fmt.Sprintf(`%s > 0 AND key >= unhex('%x') AND key < unhex('%[2]xff')`, q.By, q.Prefix)
}

// rows is all that a question ranks.
func (t table) rows(q client.Question) string { return t.name + " WHERE " + condition(q) }

// leaders is the n largest rows of each shard. The settings in brackets go to the shards, which share a machine.
// A recent ClickHouse finds the rows by their values first, and so reads few of its keys.
func (t table) leaders(q client.Question, item string, n int) string {
	return fmt.Sprintf("(SELECT %s, %s FROM %s ORDER BY %[2]s DESC LIMIT %[4]d%s, distributed_group_by_no_merge = 1, max_threads = 4)",
		item, q.By, t.rows(q), n, zstd)
}

// recount runs a query for some hashes, and then another for their keys and true totals.
func (t table) recount(ctx context.Context, q client.Question, sql string) ([]entry, error) {
	candidates, err := t.entries(ctx, sql+zstd)
	if err != nil || len(candidates) == 0 {
		return nil, err
	}
	var hashes []string
	for _, e := range candidates {
		hashes = append(hashes, e.key)
	}
	return t.entries(ctx, topSums(q, "key", t.name+" PREWHERE hash IN ("+strings.Join(hashes, ",")+")", q.K)+zstd)
}

// entries runs a query for two columns, of which the second is a number.
func (s server) entries(ctx context.Context, sql string) ([]entry, error) {
	lines, err := s.query(ctx, sql+" FORMAT TabSeparatedRaw", nil)
	list := make([]entry, len(lines))
	for i, line := range lines {
		key, number, _ := strings.Cut(line, "\t")
		list[i].key = key
		list[i].total, err = strconv.ParseUint(number, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("ClickHouse's reply: %w", err)
		}
	}
	return list, err
}
