package pki

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
)

// retired holds the authorities that a node must not trust again, whatever file is put in place of its bundle.
// For a coordinator those are the stolen ones. A branch is not told why the fleet rotated, so for it they are all that it has left.
type retired struct {
	pins []string
	// path, if set, is the file that keeps them, which has the first saved of them.
	path  string
	saved int
}

var pinForm = regexp.MustCompile(`^[A-Z2-7]{52}$`)

func (r *retired) add(pin string) {
	if !slices.Contains(r.pins, pin) {
		r.pins = append(r.pins, pin)
	}
}

// note learns from a node's change from one bundle to the next.
func (r *retired) note(old, next bundle) {
	if !next.isCoordinator() && !next.authority.Equal(old.authority) {
		r.add(pin(old.authority))
	}
	for _, former := range next.former {
		if former.stolen {
			r.add(pin(former.Certificate))
		}
	}
}

// trustedBy reports whether a bundle would admit or renew certificates on a retired authority's word.
func (r *retired) trustedBy(b bundle) bool {
	return slices.ContainsFunc(b.authorities(), func(a formerAuthority) bool { return !a.stolen && slices.Contains(r.pins, pin(a.Certificate)) })
}

func (r *retired) save() error {
	if r.path == "" || r.saved == len(r.pins) {
		return nil
	}
	if err := save(r.path, []byte(strings.Join(r.pins, "\n")+"\n"), os.Rename, true); err != nil {
		return fmt.Errorf("cannot record the stolen authorities in %s: %w", r.path, err)
	}
	r.saved = len(r.pins)
	return nil
}

// KeepStolenIn has a coordinator remember in a file which authorities were stolen, so that a restart does not
// revive one. It fails if the present bundle trusts one that is in that file.
func (id *Identity) KeepStolenIn(path string) error {
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	id.latest()
	id.mu.Lock()
	defer id.mu.Unlock()
	kept := retired{path: path}
	for _, pin := range strings.Fields(string(text)) {
		if !pinForm.MatchString(pin) {
			return fmt.Errorf("%s is damaged: see that %s is the newest %s.pem, and then delete it", path, id.path, Coordinator)
		}
		kept.add(pin)
	}
	kept.saved = len(kept.pins)
	for _, pin := range id.retired.pins {
		kept.add(pin)
	}
	if kept.trustedBy(id.current) {
		return id.retiredError()
	}
	id.retired = kept
	_ = id.retired.save() // a full disk must not stop the start: RenewalError tries again, and reports it
	return nil
}

func (id *Identity) retiredError() error {
	if id.IsCoordinator() {
		return fmt.Errorf("%s trusts an authority that was declared stolen: put back the newest %s.pem, or make one with 'treetop pki rotate --stolen'", id.path, Coordinator)
	}
	return fmt.Errorf("%s is from an authority that this branch has left: put back the newer file or, if the fleet really has that authority, restart the branch", id.path)
}
