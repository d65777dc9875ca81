package accesslog

import (
	"slices"
	"strings"
	"testing"
)

const plainFormat = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`

func TestNginxsFormatSaysWhichNameIsTheHost(t *testing.T) {
	for _, c := range []struct{ format, line, host, want string }{
		{`% "$proxy_host" sn="$server_name"`, `% "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "$backend" sn="$server_name"`, `% "-" "origin.example" sn="shop.example"`, "", "shop.example/a"},
		{`% "$http_x_a" "${host}" sn="$server_name"`, `% "-" "blog.example" sn="shop.example"`, "", "blog.example/a"},
		{`% "$http_host" sn="$server_name"`, `% "-" sn="shop.example"`, "", "shop.example/a"},
		{`$hostname % $scheme://$host:$server_port`, `gate.example % http://intranet:80`, "", "intranet/a"},
		{`% $hostname`, `% gate.example`, "shop.example", "shop.example/a"},
		{`% $host`, `% blog.example`, "shop.example", "blog.example/a"},
		{`% $host host=$site`, `% blog.example host=shop.example`, "", "shop.example/a"},
		// The host's place is unsure, or the line is of another format.
		{`% $http_x_a $host`, `% a b shop.example`, "", "shop.example/a"},
		{`% $hostname rt=$request_time`, `% shop.example`, "", "shop.example/a"},
		{`% "$host"`, `% "192.0.2.7"`, "", "/a"},
	} {
		p := newParser(t, Rules{Host: c.host})
		p.NginxFormats = func() []string { return []string{strings.Replace(c.format, "%", plainFormat, 1)} }
		if got := slices.Collect(p.Records([]byte(strings.Replace(c.line, "%", plainRequest, 1))))[0]; got.Key != c.want {
			t.Errorf("%+v has the key %q (%v)", c, got.Key, got.Cause)
		}
	}
}

func FuzzNginxFormat(f *testing.F) {
	f.Add(plainFormat+` $a $host "$hostname"`, plainRequest+` a b c "d"`)
	f.Fuzz(func(t *testing.T, format, line string) {
		p := newParser(t, Rules{})
		p.NginxFormats = func() []string { return []string{format} }
		got, want := slices.Collect(p.Records([]byte(line))), slices.Collect(newParser(t, Rules{}).Records([]byte(line)))
		if !slices.EqualFunc(got, want, func(a, b Record) bool { return a.End == b.End }) {
			t.Errorf("the format makes %d records of %d", len(got), len(want))
		}
	})
}

func BenchmarkNginxFormat(b *testing.B) {
	lines := []byte(strings.Repeat(plainRequest+" shop.example HIT\n", 1000))
	for name, formats := range map[string][]string{"unknown": nil, "known": {plainFormat + " $host $upstream_cache_status"}} {
		b.Run(name, func(b *testing.B) {
			p := newParser(b, Rules{})
			p.NginxFormats = func() []string { return formats }
			for b.Loop() {
				for range p.Records(lines) {
				}
			}
		})
	}
}
