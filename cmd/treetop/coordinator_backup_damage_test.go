package main

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/totals"
)

func TestTotalsWithADamagedRecordAreSavedButReplaceNoSoundCopyOfIt(t *testing.T) {
	t.Parallel()
	quiet, dir := slog.New(slog.DiscardHandler), t.TempDir()
	store := totals.New(filepath.Join(dir, totals.FileName), "ours", quiet)
	defer store.Close()
	var sound bytes.Buffer
	_, errOther := store.Add(&totals.Record{Period: totals.Period{Kind: totals.Hour, Since: 1, Until: 2}})
	record, err := store.Add(&totals.Record{Period: totals.Period{Kind: totals.Hour, Since: 2, Until: 3}})
	if err := errors.Join(errOther, err, store.Backup(&sound)); err != nil {
		t.Fatal(err)
	}
	value, fleet := record.Encode(), roster.NewLedger(nil, quiet).Backup("ours")
	damaged := bytes.ReplaceAll(sound.Bytes(), value, make([]byte, len(value)))
	for _, step := range []struct {
		gets       []byte
		name, want string
	}{
		{sound.Bytes(), "a", "2 periods."},
		{damaged, "a", "it has periods that the coordinator lacks"},
		{damaged, "b", "1 period. Others are damaged"},
		{damaged, "b", "1 period. Others are damaged"},
	} {
		said, err := against(t, serving(fleet, step.gets), newCoordinatorBackupCommand(), filepath.Join(dir, step.name))
		if err != nil {
			said = err.Error()
		}
		if !strings.Contains(said, step.want) {
			t.Errorf("it said %q, want %q", said, step.want)
		}
	}
}
