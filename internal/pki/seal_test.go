package pki

import (
	"testing"
)

func TestOnlyACoordinatorsSealOpens(t *testing.T) {
	dir, otherDir := t.TempDir(), t.TempDir()
	load := func(path string, err error) *Identity {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		id, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	coordinator := func(a *Authority, err error) *Identity {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return load(a.Path(Coordinator), nil)
	}
	const message = "message"
	want := func(what string, id *Identity, sealed []byte, opens, stolen bool) {
		t.Helper()
		if got, by, ok := id.Unseal(sealed, len(message)); ok != opens || by.Stolen != stolen || ok && string(got) != message {
			t.Errorf("%s: got %q, %t, %+v", what, got, ok, by)
		}
	}
	authority, err := Init(dir)
	first := coordinator(authority, err)
	sealed := first.Seal([]byte(message))
	want("its own", first, sealed, true, false)
	want("changed", first, append([]byte("M"), sealed[1:]...), false, false)
	want("cut", first, sealed[:20], false, false)
	want("a branch's", first, load(authority.Issue("b1", DefaultLifetime)).Seal([]byte(message)), false, false)
	want("another fleet's", first, coordinator(Init(otherDir)).Seal([]byte(message)), false, false)
	want("after a renewal", load(authority.IssueCoordinator(DefaultLifetime)), sealed, true, false)
	want("after a rotation", coordinator(Rotate(dir, false)), sealed, true, false)
	want("after a theft", coordinator(Rotate(dir, true)), sealed, true, true)
}
