package branch

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store"
)

// restoreOnNewMachine runs the branch once from a backup, with no note, and a person's word that no producer is new.
func (m *machine) restoreOnNewMachine() {
	var backup bytes.Buffer
	b := m.send()
	check(m, b.store.Backup(m.Context(), &backup))
	b.stop()
	check(m, os.RemoveAll(m.Dir))
	m.ProgressFile = filepath.Join(m.TempDir(), "b1.pem"+ProgressSuffix)
	_, err := store.Restore(vfs.Default, m.Dir, &backup)
	check(m, err)
	m.wantBehind(true)
}

func TestAPersonsWordHoldsOnlyForItsOwnRestore(t *testing.T) {
	m := newMachine(t)
	restoreAgain := m.backUp()
	m.restoreOnNewMachine()
	restoreAgain()
	if health := m.send().store.Health(); !slices.Equal(health.Unheard, []string{"p", "q", "~administrator", "~coordinator"}) {
		t.Fatalf("nobody has ruled out new producers, but it is %+v", health)
	}
}

func TestANoteExplainsRestoresOnceTheFirstOnItsMachineIsRepaired(t *testing.T) {
	m := newMachine(t)
	restoreAgain := m.backUp()
	m.restoreOnNewMachine()
	b := m.send()
	want(t, post(t, b.Node, "?producer=p&batch=5", oneUpdate), "409", "")
	want(t, post(t, b.Node, "?producer=q&batch=3", oneUpdate), "409", "")
	check(t, b.store.Vouch(nil))
	b.stop()
	m.send("p", "p", "q", "q").stop()
	restoreAgain()
	m.wantOwed(map[string]uint64{"p": 5, "q": 3})
	m.send("p", "p", "q", "q").stop()
	m.wantOwed(nil)
}

// The person's word covers batches without a producer too.
func TestARestartAfterAConfirmedRestoreRaisesNoDoubtOfAnonymousBatches(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	want(t, post(t, b.Node, "", oneUpdate), "200", "")
	b.stop()
	m.restoreOnNewMachine()
	b = m.send()
	check(t, b.store.Vouch(map[string]uint64{"p": 4}))
	if health := b.store.Health(); !slices.Equal(health.Unheard, []string{"p", "q"}) {
		t.Errorf("it is %+v", health)
	}
}
