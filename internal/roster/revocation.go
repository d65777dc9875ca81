package roster

import (
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
)

// Revocations share one record, the only one that earlier builds read, while they cannot take more than
// oneRecordBytes in JSON. Beyond that they are spread over shards, since etcd limits the size of a record.
const oneRecordBytes = 1 << 20

// revocationKey returns the function that gives the record of each serial number. The caller holds mu.
func (l *Ledger) revocationKey() func(serial string) string {
	if l.revocationsExceed(oneRecordBytes) {
		return func(serial string) string { return revocationShard(crc32.ChecksumIEEE([]byte(serial))) }
	}
	return func(string) string { return revocationsKey }
}

// revocationsExceed reports whether the revocations might take more than so many bytes in JSON. The caller holds mu.
func (l *Ledger) revocationsExceed(bytes int) bool {
	for _, r := range l.all.Revocations {
		bytes -= 128 + 2*len(r.Serial) + len(`\u0000`)*(len(r.Branch)+len(r.Reason))
		if bytes < 0 {
			return true
		}
	}
	return false
}

func revocationShard(hash uint32) string {
	return fmt.Sprintf("%s/%02d", revocationsKey, hash%markShards)
}

// Revoke bars a certificate, and returns the revocation in force: the first, if there were several.
func (l *Ledger) Revoke(ctx context.Context, r client.Revocation) (client.Revocation, error) {
	if l.Outdated() != nil && !l.CutOff() {
		_ = l.findLosses(ctx) // a failure must not keep a thief in
	}
	l.mu.RLock()
	key := l.revocationKey()(r.Serial)
	l.mu.RUnlock()
	result, err := l.commit(ctx, key, func(stored *record) error {
		stored.merge(record{Revocations: map[string]client.Revocation{r.Serial: r}})
		return nil
	})
	return result.Revocations[r.Serial], err
}

// Revoked reports whether the certificate with this serial number is barred.
func (l *Ledger) Revoked(serial string) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, ok := l.all.Revocations[serial]
	return ok
}

// Revocations lists the barred certificates by serial number.
func (l *Ledger) Revocations() []client.Revocation {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.SortedFunc(maps.Values(l.all.Revocations), func(a, b client.Revocation) int { return strings.Compare(a.Serial, b.Serial) })
}
