package enrol

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

type replacedStamp struct {
	someStamp
	replaced bool
}

func (s *replacedStamp) Replace(_, _ []byte) { s.replaced = true }

// Bug 297. The coordinator from before the rotation may be a thief's.
func TestACoordinatorThatIsNotTrustedReplacesNoStamp(t *testing.T) {
	dir := t.TempDir()
	stolen := filepath.Join(t.TempDir(), "stolen.pem")
	got(0, os.Link(got(pki.Init(dir)).Path(pki.Coordinator), stolen))
	l := got(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity: got(pki.Load(stolen)),
		Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
			return got(json.Marshal(reply{Stamp: []byte("forged")})), false
		},
	}))
	defer l.Close()
	witness := &replacedStamp{}
	r := NewRefusals(got(pki.Load(got(got(pki.Rotate(dir, true)).Issue("b0", time.Hour)))), nil, witness)
	if taken, _ := r.show(t.Context(), l.Addr().String(), 0, witness.Stamp(), pki.ErrMissedRotation); !taken || witness.replaced {
		t.Errorf("the stamp was taken: %t, and replaced: %t", taken, witness.replaced)
	}
}
