package ship_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// The branch and the logs share a disk, which is full. The guide says: "Make room. It recovers within seconds, with no restart."
// So the operator, or the night's rotation, deletes an old log that has been counted.
//
// That frees nothing while the shipper has the file open, and the shipper is waiting for the branch to have room.
func TestDeletingACountedLogMakesRoomWhileTheShipperWaits(t *testing.T) {
	if knownbug.Open(t, 62) {
		return
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fleet, dir := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}), t.TempDir()
	branch, err := url.Parse(fleet.Branches[0].URL)
	must(err)
	refused := make(chan struct{})
	refuse := sync.OnceFunc(func() { close(refused) })
	full := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if bytes.Contains(body, []byte("/today")) {
			refuse()
			http.Error(w, "the branch cannot write to its disk", http.StatusServiceUnavailable)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		httputil.NewSingleHostReverseProxy(branch).ServeHTTP(w, r)
	}))
	defer full.Close()

	log := filepath.Join(dir, "access.log")
	line := func(day int, key string) []byte {
		return fmt.Appendf(nil, "10.0.0.17 - - [%02d/Jan/2027:09:00:00 +0000] \"GET %s HTTP/1.1\" 200 100 \"-\" \"curl\" HIT\n", day, key)
	}
	must(errors.Join(os.WriteFile(log+".7", line(1, "/last-week"), 0o600), os.WriteFile(log, nil, 0o600)))
	args := []string{"ship", "--server", full.URL, "--data", filepath.Join(dir, "ledger"), log}
	must(exec.Command(launchtest.Binary(t), append(args, "--once")...).Run())

	must(os.WriteFile(log, line(8, "/today"), 0o600))
	shipper := exec.Command(launchtest.Binary(t), args...)
	must(shipper.Start())
	defer func() { _, _ = shipper.Process.Kill(), shipper.Wait() }()
	select {
	case <-refused:
	case <-time.After(30 * time.Second):
		t.Fatal("the shipper never sent today's line")
	}

	must(os.Remove(log + ".7"))
	held := true
	for deadline := time.Now().Add(20 * time.Second); held && time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", shipper.Process.Pid))
		held = false
		for _, descriptor := range descriptors {
			target, _ := os.Readlink(descriptor)
			held = held || filepath.Base(target) == "access.log.7 (deleted)"
		}
	}
	if held {
		t.Error("20 s after a counted log was deleted the shipper still has it open, so the disk stays full")
	}
}
