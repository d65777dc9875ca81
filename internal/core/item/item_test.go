package item

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestALevelIsTheLowestThatCoversItsValue(t *testing.T) {
	check := func(t interface{ Fatalf(string, ...any) }, v uint64) {
		l := LevelOf(v)
		if l >= Levels || l.Ceiling() < v || l.Ceiling() > v+v/4 || (l > 0 && (l-1).Ceiling() >= v) {
			t.Fatalf("value %d has level %d with ceiling %d", v, l, l.Ceiling())
		}
	}
	for l := range Level(Levels) {
		check(t, l.Ceiling())
		check(t, min(l.Ceiling()+1, MaxValue))
	}
	rapid.Check(t, func(t *rapid.T) { check(t, rapid.Uint64Max(MaxValue).Draw(t, "value")) })
}

func TestCheckKey(t *testing.T) {
	for key, valid := range map[string]bool{
		"/img/logo.png": true, "/größe ~": true, "\ufffd": true, strings.Repeat("k", MaxKeyBytes): true,
		"": false, "a\tb": false, "\x7f": false, "\u009b": false, "\xff": false, strings.Repeat("k", MaxKeyBytes+1): false,
	} {
		if err := CheckKey([]byte(key)); (err == nil) != valid {
			t.Errorf("CheckKey(%.20q) = %v", key, err)
		}
	}
}

func TestCheckKeyFindsAnyByteInAnyPlace(t *testing.T) {
	for c := range 256 {
		for place := range 20 {
			for _, filler := range []string{" ", "~"} {
				key := []byte(strings.Repeat(filler, 20))
				key[place] = byte(c)
				if err := CheckKey(key); (err == nil) != (' ' <= c && c <= '~') {
					t.Fatalf("CheckKey(%q) = %v", key, err)
				}
			}
		}
	}
}

func TestIDsDependOnTheSecretAndSurviveEncoding(t *testing.T) {
	id := Secret{1}.ID([]byte("key"))
	if id == (Secret{2}).ID([]byte("key")) {
		t.Error("two secrets gave one id")
	}
	if got := ReadID(id.Append(nil)); got != id {
		t.Errorf("%v came back as %v", id, got)
	}
}
