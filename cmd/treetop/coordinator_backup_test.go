package main

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/window"
)

// against runs a command against a coordinator that a handler stands for.
func against(t *testing.T, handler http.HandlerFunc, cmd *cobra.Command, args ...string) (string, error) {
	server := httptest.NewServer(handler)
	defer server.Close()
	var out strings.Builder
	cmd.SetOut(&out)
	cmd.SetIn(strings.NewReader(""))
	cmd.SetArgs(append(args, "--server", server.URL))
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

// serving stands for a coordinator with these two backups.
func serving(fleet, stored []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_, _ = w.Write(map[string][]byte{"/v1/fleet/backup": fleet, "/v1/totals/backup": stored}[r.URL.Path])
	}
}

func TestABackupOfTotalsKeepsAllThatTheFileHad(t *testing.T) {
	t.Parallel()
	quiet, dir := slog.New(slog.DiscardHandler), t.TempDir()
	hour, saved := totals.Period{Kind: totals.Hour, Since: 3600, Until: 7200}, filepath.Join(dir, "backup.totals")
	storeIn := func(dir string) *totals.Store {
		return totals.New(totals.Config{Dir: dir, Fleet: "ours", Hour: 3600, Revisions: func(string) window.Revisions { return nil }, Log: quiet})
	}
	backupWith := func(branch string) []byte {
		var backup bytes.Buffer
		store := storeIn(t.TempDir())
		if err := errors.Join(store.Add(&totals.Record{Period: hour, Entries: []totals.Entry{{Branch: branch}}}), store.Backup(&backup)); err != nil {
			t.Fatal(err)
		}
		return backup.Bytes()
	}
	fleet, york, damaged := roster.NewLedger(nil, quiet).Backup("ours"), backupWith("york"), backupWith("truro")
	damaged[30]++
	for i, step := range []struct {
		gets       []byte
		says, want string
	}{
		{york, "the totals of 1 period.\n", "york"},
		{york, "the totals of 1 period.\n", "york"},
		{backupWith("leeds"), "that the coordinator lacks", "leeds york"},
		{york[:len(york)-1], "do not read back", "leeds york"},
		{damaged, "that the coordinator lacks", "leeds york"},
		{backupWith("truro"), "that the coordinator lacks", "leeds truro york"},
	} {
		out, err := against(t, serving(fleet, step.gets), newCoordinatorBackupCommand(), filepath.Join(dir, "backup"))
		restoredIn := t.TempDir()
		store := storeIn(restoredIn)
		if err := os.Link(saved, filepath.Join(restoredIn, totals.FileName)); err != nil {
			t.Fatal(err)
		}
		_ = store.Absorb(t.Context(), func() {}) // it reports the damage
		record, _ := store.Get(hour, nil)
		var has []string
		for _, e := range record.Entries {
			has = append(has, e.Branch)
		}
		if !strings.Contains(fmt.Sprint(out, err), step.says) || strings.Join(has, " ") != step.want {
			t.Errorf("step %d: it said %q and %v, and left %q", i, out, err, has)
		}
	}
	// A file that has no totals at all may be anything.
	if err := os.WriteFile(saved, []byte("notes"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := against(t, serving(fleet, york), newCoordinatorBackupCommand(), filepath.Join(dir, "backup")); err == nil {
		t.Error("it has replaced some other file")
	}
}

func TestACoordinatorsBackupReplacesOnlyABackupThatItDescendsFrom(t *testing.T) {
	t.Parallel()
	quiet := slog.New(slog.DiscardHandler)
	store, err := roster.OpenFile(filepath.Join(t.TempDir(), roster.FileName), quiet)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ledger := roster.NewLedger(store, quiet)
	after := func(serial string) []byte {
		if _, err := ledger.Revoke(t.Context(), client.Revocation{Serial: serial}); err != nil {
			t.Fatal(err)
		}
		return ledger.Backup("ours")
	}
	older, newer := after("a1"), after("a2")
	for name, c := range map[string]struct {
		has, gets []byte
		replaced  bool
	}{
		"no file":           {nil, newer, true},
		"an older backup":   {older, newer, true},
		"a newer backup":    {newer, older, false},
		"another fleet's":   {ledger.Backup("theirs"), newer, false},
		"some other file":   {[]byte("notes"), newer, false},
		"a reply cut short": {older, newer[:len(newer)-1], false},
	} {
		path, want := filepath.Join(t.TempDir(), "backup"), c.has
		if c.has != nil && os.WriteFile(path, c.has, 0o600) != nil {
			t.Fatal("cannot write", path)
		}
		if c.replaced {
			want = c.gets
		}
		out, err := against(t, serving(c.gets, nil), newCoordinatorBackupCommand(), path)
		if got, _ := os.ReadFile(path); !bytes.Equal(got, want) || c.replaced != (err == nil) || c.replaced != strings.Contains(out, "2 revocations") {
			t.Errorf("%s: it said %q and %v, and left %d bytes of %d", name, out, err, len(got), len(want))
		}
	}
}

func TestAcceptRosterSaysWhatItWritesOffBeforeItDoes(t *testing.T) {
	t.Parallel()
	for flag, want := range map[string]string{"--dry-run": "GET ", "--reason=lost": "GET HEAD POST "} {
		methods := make(chan string, 3)
		out, err := against(t, func(w http.ResponseWriter, r *http.Request) {
			methods <- r.Method + " "
			_, _ = w.Write([]byte(`{"roster_version":7,"branches":3,"from_copy":true,"written_off":["2 changes"],"ended_invitations":["b9"]}`))
		}, newAcceptRosterCommand(), flag)
		got := ""
		for len(methods) > 0 {
			got += <-methods
		}
		for _, part := range []string{"a coordinator's copy, with 3 branches", "Write off: 2 changes", "invitations of b9"} {
			if err != nil || got != want || !strings.Contains(out, part) || strings.Contains(out, "version 7 is in force") == (flag == "--dry-run") {
				t.Fatalf("%s sent %s, and said %q and %v", flag, got, out, err)
			}
		}
	}
}

func TestAcceptRosterAsksAgainIfMoreCameToLightBeforeTheYes(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		var asked atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(w, `{"written_off":["%d changes"]}`, 2+min(asked.Load(), 1))
		}))
		t.Cleanup(server.Close)
		c, err := client.New(client.Config{Servers: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		cmd := newAcceptRosterCommand()
		cmd.SetContext(t.Context())
		cmd.SetOut(&out)
		_, err = showRecovery(cmd, c, func() bool { return asked.Add(1) == 1 || again })
		c.Close()
		if asked.Load() != 2 || (err == nil) != again || !strings.Contains(out.String(), "Write off: 3 changes") {
			t.Errorf("it asked %d times, and said %q and %v", asked.Load(), out.String(), err)
		}
	}
}
