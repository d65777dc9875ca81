// Package reporttest has a slow, obvious report.Table for tests.
package reporttest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/sorted"
)

// Secret gives the ids of every Table.
var Secret = item.Secret{1, 2, 3}

// A Table is entries in id order.
type Table = sorted.Table

// NewTable leaves out the counts that are 0.
func NewTable(counts map[string]uint64) (t Table) {
	for key, value := range counts {
		if value > 0 {
			t = append(t, proof.Entry{ID: Secret.ID([]byte(key)), Value: value, Key: key})
		}
	}
	slices.SortFunc(t, func(a, b proof.Entry) int { return a.ID.Compare(b.ID) })
	return t
}

// Recode returns a message as it would arrive at the other end.
func Recode[M proto.Message](m M) M {
	data, err := proto.Marshal(m)
	arrived := m.ProtoReflect().New().Interface()
	if err == nil {
		err = proto.Unmarshal(data, arrived)
	}
	if err != nil {
		panic(err)
	}
	return arrived.(M)
}
