package stream

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
)

// dialThrough dials with a value of HTTPS_PROXY, and returns the addresses that it tried to connect to.
func dialThrough(t *testing.T, proxy string) (tried []string, err error) {
	d := FromEnvironment(func(name string) string { return map[string]string{"HTTPS_PROXY": proxy}[name] })
	d.Connect = func(_ context.Context, addr string) (net.Conn, error) {
		tried = append(tried, addr)
		return nil, net.ErrClosed
	}
	_, _, err = d.Dial(t.Context(), "hq.example:7070", []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7070")})
	return tried, err
}

func TestAPasswordThatSpoilsTheProxysURLIsReportedAndNotShown(t *testing.T) {
	t.Parallel()
	for _, password := range []string{"4711#secret", "4711/secret", "4711?secret", "x/secret", "se%cret", "a secret", "a@secret/x"} {
		for _, scheme := range []string{"", "http://"} {
			tried, err := dialThrough(t, scheme+"shop:"+password+"@proxy.example:3128")
			leaks := strings.Contains(err.Error(), "4711") || strings.Contains(err.Error(), "cret")
			if !errors.Is(err, ErrProxyURL) || leaks || !slices.Equal(tried, []string{"192.0.2.1:7070"}) {
				t.Errorf("with the password %q it tried %q, and says: %v", password, tried, err)
			}
		}
	}
}

func TestTheUsualFormsOfAProxysURLAreTaken(t *testing.T) {
	t.Parallel()
	for _, proxy := range []string{
		"proxy.example:3128", "http://proxy.example:3128/", "shop:4711%23x@proxy.example:3128", "https://shop:a@b:c!@proxy.example:3128",
	} {
		if tried, err := dialThrough(t, proxy); tried[0] != "proxy.example:3128" || errors.Is(err, ErrProxyURL) {
			t.Errorf("with %s it tried %q, and says: %v", proxy, tried, err)
		}
	}
}
