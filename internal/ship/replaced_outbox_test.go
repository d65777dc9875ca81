package ship

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
)

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

// replaceOutbox has a second shipper, which sees the log through another folder, count it into an empty branch and then go on from a backup of the present.
func (s *shop) replaceOutbox() {
	dir, config, backup := s.t.TempDir(), s.config, slices.Clone(s.applied)
	config.Log, config.Dir = filepath.Join(dir, "access.log"), filepath.Join(dir, "outbox")
	s.must(os.Link(s.config.Log, config.Log))
	other, err := newShipper(config)
	s.must(err)
	defer other.close()
	s.restore(0)
	s.must(other.poll(s.t.Context()))
	s.putBack(backup)
	other.delivered = time.Time{}
	s.must(other.poll(s.t.Context()))
	s.expectCounted()
}

// overLink has the running shipper's requests pass through meet, and fail with its error.
func (s *shop) overLink(meet func(*http.Request) error) {
	var err error
	s.ship.Client, err = client.New(client.Config{Servers: []string{"http://branch"}, Transport: link(func(r *http.Request) (*http.Response, error) {
		if err := meet(r); err != nil {
			return nil, err
		}
		return s.RoundTrip(r)
	})})
	s.must(err)
}

// carriesNewLines is true of the first attempt at a batch that is not empty.
func carriesNewLines(r *http.Request) bool {
	if r.Header.Get(client.NewBatchHeader) == "" {
		return false
	}
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return bytes.Contains(body, []byte("/a"))
}

// Bug 482.
func TestAShipperThatWasCutOffChecksThatItIsAloneBeforeItTriesAgain(t *testing.T) {
	for _, failures := range []int{1, 5} {
		synctest.Test(t, func(t *testing.T) {
			s := newShop(t)
			s.serve(30)
			s.expectAll()
			left := 0
			s.serve(30)
			s.overLink(func(r *http.Request) error {
				if carriesNewLines(r) {
					s.replaceOutbox()
					left = failures
				}
				if left == 0 {
					return nil
				}
				left--
				return io.ErrUnexpectedEOF
			})
			s.expectRefusal("does not know of")
			s.expectCounted()
		})
	}
}

// The check must not end the delivery, since the batch could not be made again.
func TestABatchOutlastsACutThoughItsLogIsGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, left := newShop(t), 0
		s.serve(30)
		s.expectAll()
		s.serve(30)
		s.overLink(func(r *http.Request) error {
			if carriesNewLines(r) {
				s.must(os.Truncate(s.config.Log, 0))
				left = 10
			}
			if left == 0 {
				return nil
			}
			left--
			return io.ErrUnexpectedEOF
		})
		s.expectAll()
	})
}

// The shipper is paused, or its request is held up, after its last check.
func TestABatchThatIsOvertakenByANewOutboxIsNotApplied(t *testing.T) {
	s := newShop(t)
	s.serve(30)
	s.expectAll()
	s.serve(30)
	s.overLink(func(r *http.Request) error {
		if carriesNewLines(r) {
			s.replaceOutbox()
		}
		return nil
	})
	s.expectRefusal("does not know of")
	s.expectCounted()
}

// Bug 482. An outbox that began with --from-end must not allow for the later batches of the one that it replaced.
func TestAShipperThatWasReplacedFromTheEndAddsNoLinesTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(t)
		s.serve(30)
		s.expectAll()
		dir, config := t.TempDir(), s.config
		config.Log, config.Dir, config.FromEnd = filepath.Join(dir, "access.log"), filepath.Join(dir, "outbox"), true
		s.must(os.Link(s.config.Log, config.Log))
		other, err := newShipper(config)
		s.must(err)
		defer other.close()
		s.must(other.poll(t.Context()))
		s.serve(30)
		// Either may stop.
		_, _ = s.poll(), other.poll(t.Context())
		s.expectCounted()
	})
}

// The newer backup's batches look like those of an outbox that went on, and its bookmark says where they end.
func TestANewerBackupIsRestoredAfterASkipToTheEnd(t *testing.T) {
	s := newShop(t)
	s.serve(30)
	s.expectAll()
	older := len(s.applied)
	s.serve(30)
	s.expectAll()
	newer := slices.Clone(s.applied)
	s.stop()
	s.restore(older)
	s.config.Dir, s.config.FromEnd = s.config.Dir+"-new", true
	s.must(s.poll())
	s.serve(30)
	s.must(s.poll())
	s.stop()
	s.config.FromEnd = false
	s.putBack(newer)
	s.expectAll()
}

func TestAReplayThatIsOvertakenByANewOutboxIsNotApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShop(t)
		s.serve(30)
		s.expectAll()
		backup := len(s.applied)
		for range 2 {
			s.serve(30)
			s.expectAll()
		}
		s.restore(backup)
		replaced := false
		s.overLink(func(r *http.Request) error {
			if r.URL.Query().Get("batch") == "3" && !replaced {
				replaced = true
				s.replaceOutbox()
			}
			return nil
		})
		s.expectRefusal("does not know of")
		s.expectCounted()
	})
}

// The other outbox is one that this one allows for, so the refusal costs only another look.
func TestABatchIsStillNewAfterItWasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, attempts := newShop(t), 0
		s.serve(30)
		s.expectAll()
		other := applied{producer: s.config.Name + ".aaaaaaaa"}
		s.ship.outbox.Others = []string{other.producer}
		s.serve(30)
		s.overLink(func(r *http.Request) error {
			if carriesNewLines(r) {
				attempts++
				if attempts == 1 {
					s.applied = append(s.applied, other, other)
				}
			}
			return nil
		})
		s.expectAll()
		if attempts != 2 {
			t.Errorf("%d attempts said that the batch is new, want 2", attempts)
		}
	})
}

func TestABatchIsStillNewAfterACheckThatFailed(t *testing.T) {
	s, isNew, checks := newShop(t), false, 0
	s.serve(30)
	s.expectAll()
	s.overLink(func(r *http.Request) error {
		if r.Method == http.MethodPost {
			isNew = r.Header.Get(client.NewBatchHeader) != ""
			return nil
		}
		checks++
		if checks == 1 {
			return io.ErrUnexpectedEOF
		}
		return nil
	})
	s.ship.alone = time.Time{}
	s.must(s.ship.sendEmpty(t.Context()))
	if !isNew {
		t.Error("the first attempt at a batch did not say that it is new")
	}
}
