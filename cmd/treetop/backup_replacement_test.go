package main

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A backupSite is a fleet of one branch that has counted two batches, in the working folder.
type backupSite struct {
	*testing.T
	hq, shop   string
	stopBranch func()
}

func newBackupSite(t *testing.T) *backupSite {
	tier.Slow(t)
	t.Chdir(t.TempDir())
	t.Setenv("GOMAXPROCS", "keep")
	s := &backupSite{T: t, hq: unusedAddress(t), shop: unusedAddress(t)}
	s.until("pki init --dir pki", 0, "")
	s.until("pki issue --dir pki leeds", 0, "")
	s.check(os.WriteFile("roster.csv", []byte("name,kbps\nleeds,100000\n"), 0o600))
	s.daemon("coordinator --data hq --identity pki/coordinator.pem --roster roster.csv --listen " + s.hq + " --listen-branches " + s.hq)
	s.startBranch()
	for _, batch := range []string{"1", "2"} {
		reply, err := http.Post("http://"+s.shop+"/v1/updates?producer=p&batch="+batch, "text/tab-separated-values", strings.NewReader("key\tbytes_saved\n/a-year-of-counts\t500\n"))
		s.check(err)
		reply.Body.Close()
	}
	s.until("top --server http://"+s.hq, 0, "/a-year-of-counts")
	return s
}

func (s *backupSite) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *backupSite) run(line string) (code int, output string) {
	code, stdout, stderr := runAsking(s.Context(), strings.Fields(line)...)
	return code, strings.TrimSpace(stdout + stderr)
}

func (s *backupSite) until(line string, code int, want string) {
	s.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if got, output := s.run(line); got == code && strings.Contains(output, want) {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("treetop %s: exit %d, want %d and %q\n%s", line, got, code, want, output)
		}
	}
}

func (s *backupSite) daemon(line string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { runAsking(ctx, strings.Fields(line)...) })
	stop = func() { cancel(); running.Wait() }
	s.Cleanup(stop)
	return stop
}

func (s *backupSite) startBranch() {
	s.stopBranch = s.daemon("branch --data leeds --identity pki/leeds.pem --listen " + s.shop + " --coordinator " + s.hq)
	s.until("branches --output json --state up,behind --server http://"+s.hq, 0, "leeds")
}

// wantBothBatches restores a file.
func (s *backupSite) wantBothBatches(file, after string) {
	s.Helper()
	code, output := s.run("restore " + file + " --data restored --output json")
	if code != 0 || !strings.Contains(strings.Join(strings.Fields(output), ""), `"seq":2`) {
		s.Errorf("%s\n%s does not hold the two acknowledged batches; restoring it gives exit %d: %s", after, file, code, output)
	}
}

// The nightly job runs on the night after the disk has died, when the backup is the only copy of the counts.
func TestTheBackupOfABranchThatHasLostItsDiskDoesNotReplaceTheGoodOne(t *testing.T) {
	s := newBackupSite(t)
	nightly := "backup leeds.tar --server http://" + s.shop
	s.until(nightly, 0, "Saved")

	s.stopBranch()
	s.check(os.RemoveAll("leeds"))
	s.startBranch()
	s.until("top --server http://"+s.hq, exitIncomplete, "behind")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		reply, err := http.Get("http://" + s.shop + "/readyz")
		s.check(err)
		text, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		if bytes.Contains(text, []byte(`"behind":true`)) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("the branch has not been told of its loss: %s", text)
		}
	}

	_, said := s.run(nightly)
	s.wantBothBatches("leeds.tar", "The branch knew that it had lost batches, and backup said: "+said)
}

// "Every block is checked on the way." The branch checks its files and then reads them again to send them,
// so a bit that a failing disk or memory flips on the second reading, or later, meets no check.
func TestABackupThatIsDamagedOnTheWayDoesNotReplaceTheGoodOne(t *testing.T) {
	s := newBackupSite(t)
	s.until("backup leeds.tar --server http://"+s.shop, 0, "Saved")
	flipping := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, err := http.Get("http://" + s.shop + r.URL.RequestURI())
		if err != nil {
			t.Error(err)
			return
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body)
		if at := bytes.Index(body, []byte("/a-year-of-counts")); at >= 0 {
			body[at] ^= 1
		}
		w.WriteHeader(reply.StatusCode)
		w.Write(body)
	}))
	defer flipping.Close()
	_, said := s.run("backup leeds.tar --server " + flipping.URL)
	s.wantBothBatches("leeds.tar", "One bit was flipped, and backup said: "+said)
}

// "Keep it on another disk."
func TestABackupThroughALinkReachesTheOtherDisk(t *testing.T) {
	s := newBackupSite(t)
	s.check(os.Mkdir("other-disk", 0o700))
	s.check(os.WriteFile("other-disk/leeds.tar", []byte("last year's"), 0o600))
	s.check(os.Symlink("other-disk/leeds.tar", "leeds.tar"))
	if code, said := s.run("backup leeds.tar --server http://" + s.shop); code == 0 {
		s.wantBothBatches("other-disk/leeds.tar", "leeds.tar was a link, and backup said: "+said)
	}
}

func TestABackupReplacesOnlyAnEarlierOneOfTheSameHistory(t *testing.T) {
	s := newBackupSite(t)
	server := " --server http://" + s.shop
	s.check(os.Mkdir("other-disk", 0o700))
	s.check(os.Symlink("other-disk/leeds.tar", "leeds.tar"))
	for range 2 {
		s.until("backup leeds.tar"+server, 0, "Saved")
		s.stopBranch()
		s.startBranch()
	}
	s.until("backup roster.csv"+server, 1, "not a backup")

	// The new disk comes to have more batches than the old one had, under the same numbers.
	s.stopBranch()
	s.check(os.RemoveAll("leeds"))
	s.startBranch()
	for _, batch := range []string{"1", "2", "3"} {
		reply, err := http.Post("http://"+s.shop+"/v1/updates?producer=p&batch="+batch, "text/tab-separated-values", strings.NewReader("key\tbytes_saved\n/other\t1\n"))
		s.check(err)
		reply.Body.Close()
	}
	code, said := s.run("backup leeds.tar" + server)
	if code != 1 || !strings.Contains(said, "move it aside") {
		t.Errorf("exit %d: %s", code, said)
	}
	s.wantBothBatches("other-disk/leeds.tar", said)
}

// A producer that starts its replay at the branch's next batch is taken to have no later one.
func TestRestoreSaysHowToReplay(t *testing.T) {
	s := newBackupSite(t)
	s.until("backup good.tar --server http://"+s.shop, 0, "Saved")
	for _, line := range []string{"restore good.tar --data again --no-new-producers", "verify --data again", "restore --help"} {
		if code, output := s.run(line); code != 0 || !strings.Contains(output, "NEWEST batch first") || strings.Contains(output, "goes on from") {
			t.Errorf("treetop %s: exit %d\n%s", line, code, output)
		}
	}
	s.until("verify --data again", 0, "the batches of p up to 2\n")
}

func TestABackupOfAnEmptiedBranchFailsOnStandardOutput(t *testing.T) {
	s := newBackupSite(t)
	line := "backup - --server http://" + s.shop
	s.until(line, 0, "")
	s.stopBranch()
	s.check(os.RemoveAll("leeds"))
	s.startBranch()
	s.until("branches --output json --state behind --server http://"+s.hq, 0, "leeds")
	if code, output := s.run(line); code == 0 || !strings.Contains(output, "--force") {
		t.Fatalf("the backup gave exit %d", code)
	}
	s.until(line+" --force", 0, "")
}
