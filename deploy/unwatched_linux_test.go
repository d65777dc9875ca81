//go:build e2e

package deploy

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// The spool has no line after the upgrade, since all the requests go to a block with its own log.
func TestRequestsArePartlyCountedFromTheUpgradeUntilTheSetUp(t *testing.T) {
	t.Parallel()
	for _, runs := range []bool{true, false} {
		t.Run(fmt.Sprint("the shipper runs meanwhile: ", runs), func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "nginx")
			s.write("/etc/nginx/conf.d/treetop-spool.conf", read(t, "testdata/nginx-e805e1da.conf"))
			s.write("/etc/tmpfiles.d/treetop-spool-nginx.conf", "")
			s.must(s.command([]string{s.binary, "spool", "keep", s.spool}).Run())
			s.start("hq", branch, "nginx")
			before := s.serve("before", 10)
			time.Sleep(time.Second) // a line of the upgrade's own second would be marked itself
			s.addLocation("video", "access_log /var/log/nginx/video.log;")
			s.start("nginx", "treetop-spool@nginx")
			eventually(t, func() error {
				_, err := syscall.Getxattr(s.spool, "user.treetop.unwatched", nil)
				return err
			})
			s.serve("video", 10)
			if !runs {
				s.must(s.machine().Setup(t.Context(), "nginx"))
			}
			s.start(s.shipper)
			s.expectCounted(before)
			eventually(t, func() error {
				answer, err := s.hq.Top(t.Context(), client.Question{By: "requests", K: 100})
				if err != nil {
					return err
				} else if _, marked := answer.PartlyCounted["requests"]; !marked || len(answer.Items) != len(before.keys) {
					return fmt.Errorf("the answer is %+v", answer)
				}
				return nil
			})
		})
	}
}

// expectNoTrace demands that some requests have left no byte in the spool, or in any file of the machine's.
func (s *shop) expectNoTrace(spoolBefore, name string) {
	s.Helper()
	if read(s.T, s.spool) != spoolBefore {
		s.Error("the spool has changed")
	}
	s.must(filepath.WalkDir(s.root+"/var", func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Type().IsRegular() {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), name) {
				s.Errorf("%s has a trace of the requests", path)
			}
		}
		return nil
	}))
}

// While the keeper is stopped, nginx runs without the module and with no log. A run that served leaves the same as an idle one.
func TestARunOfNginxThatNobodySawLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, serves := range []bool{false, true} {
		s := newShop(t, "nginx")
		s.addLocation("unseen", "access_log off; proxy_cache off;")
		s.open()
		seen := s.serve("seen", 10)
		s.expectCounted(seen)
		s.stop(s.shipper)
		s.stop("treetop-spool@nginx")
		s.stop("nginx")
		before, restore := read(t, s.spool), s.removeModule()
		s.start("nginx")
		if serves {
			s.serve("unseen", 100)
		}
		s.stop("nginx")
		restore()
		s.expectNoTrace(before, "unseen")
		if !serves {
			s.start("nginx", "treetop-spool@nginx", s.shipper)
			s.expectCounted(seen, s.serve("after", 10))
		}
	}
}

// A Varnish is started by hand in a folder that the logger does not know. Its next run erases its log.
func TestARunOfVarnishInAnotherFolderLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, serves := range []bool{false, true} {
		s := newShop(t, "varnish")
		s.varnishFlags = " -p vsl_space=1m -p thread_pool_min=20 -n /var/lib/varnish/other"
		s.must(s.command([]string{s.binary, "spool", "keep", s.spool}).Run())
		s.start(logger)
		s.awaitLogger()
		s.start("treetop-spool@varnish", "varnish")
		if serves {
			s.serve("unseen", 100)
		}
		s.start("varnish")
		s.stop("treetop-spool@varnish")
		s.stop(logger)
		header, lines, _ := strings.Cut(read(t, s.spool), "\n")
		if lines != "" || strings.Contains(header, `"losses"`) {
			t.Errorf("the spool has %s and %q", strings.TrimSpace(header), lines)
		}
		s.expectNoTrace(header+"\n", "unseen")
	}
}
