package coordinator

import "testing"

func TestACoordinatorThatListensOnAllAddressesIsNamedByItsHost(t *testing.T) {
	for _, c := range []struct{ listening, host, want string }{
		{"https://[::]:7125", "hq1", "https://hq1:7125"},
		{"http://0.0.0.0:7125", "2001:db8::1", "http://[2001:db8::1]:7125"},
		{"https://192.0.2.1:7125", "hq1", "https://192.0.2.1:7125"},
		{"https://[::]:7125", "", "https://[::]:7125"},
	} {
		if got := withHost(c.listening, c.host); got != c.want {
			t.Errorf("%s on the host %q is named %s, want %s", c.listening, c.host, got, c.want)
		}
	}
}
