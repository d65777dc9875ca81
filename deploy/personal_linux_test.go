//go:build e2e

package deploy

import (
	"bytes"
	"fmt"
	"os"
	"testing"
)

func TestASetUpTurnsASpoolsClientsOnAndOff(t *testing.T) {
	eachCache(t, func(t *testing.T, cache string) {
		s := newShop(t, cache)
		s.open()
		for _, on := range []bool{true, false} {
			s.must(s.machine().SetPersonal(cache, on))
			s.must(s.machine().Setup(t.Context(), cache))
			// An old worker may serve the first requests after a reload.
			name := fmt.Sprint("personal-", on)
			eventually(t, func() error {
				s.visit(name, 1).end()
				text, err := os.ReadFile(s.spool)
				_, rest, _ := bytes.Cut(text[max(0, bytes.LastIndex(text, []byte("\ttreetop "))):], []byte(" "))
				if !bytes.Contains(rest, []byte(name)) || bytes.Contains(rest, []byte(" client=")) != on {
					return fmt.Errorf("with personal=%t the last line is %.600q, %v", on, rest, err)
				}
				return nil
			})
		}
	})
}
