package setup

import (
	"errors"
	"strings"
	"testing"
)

func TestTheResolversOfASquidAreItsUsersSockets(t *testing.T) {
	dir := t.TempDir()
	const row = " 7: 00000000:A18D 00000000:0000 07 00000000:00000000 00:00000000 00000000 "
	if err := errors.Join(write(dir+"/1/status", "Uid:\t0\t0\t0\t0\n"), write(dir+"/2/status", "Uid:\t0\t13\t0\t13\n"),
		write(dir+"/udp", row+"0 0 501 2\n"+row+"13 0 502 2\n"+row+"33 0 503 2\n")); err != nil {
		t.Fatal(err)
	}
	if got := resolversOf([]string{dir + "/1", dir + "/2", dir + "/3"}, dir+"/udp", dir+"/udp6"); len(got) != 1 || !strings.HasPrefix(got[0], "socket/502/") {
		t.Errorf("got %q", got)
	}
}
