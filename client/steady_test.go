package client

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAReplyThatStandsStillIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, ends := range []bool{true, false} {
			body, server := io.Pipe()
			go func() {
				for range 10 {
					time.Sleep(20 * time.Second)
					_, _ = server.Write([]byte("x"))
				}
				if ends {
					server.Close()
				}
			}()
			got, err := readBody(&http.Response{Body: body})
			if ends && len(got) != 10 || errors.Is(err, errSilent) == ends {
				t.Errorf("got %q, %v from a reply that ends: %v", got, err, ends)
			}
		}
	})
}

func TestAnAnswerWithOnlyLateBranchesIsWorthAskingElsewhere(t *testing.T) {
	late := Answer{Branches: 2, Missing: []Missing{{Reason: Late}, {Reason: Late}}}
	if f := late.flaws(); !f.cutOff() || !(Answer{Branches: 2}).flaws().fewerThan(f) {
		t.Errorf("got %+v", f)
	}
}

func TestAListOfBranchesThatAreDownIsWorthAskingElsewhere(t *testing.T) {
	down, up := Branches{Branches: []Branch{{State: StateDown}}}, Branches{Branches: []Branch{{State: StateUp}}}
	if f := down.flaws(); !f.cutOff() || !up.flaws().fewerThan(f) {
		t.Errorf("got %+v", f)
	}
}
