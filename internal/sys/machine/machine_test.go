package machine

import (
	"testing"
	"testing/fstest"
)

func host(files ...string) fstest.MapFS {
	root := fstest.MapFS{}
	for i := 0; i < len(files); i += 2 {
		root[files[i]] = &fstest.MapFile{Data: []byte(files[i+1])}
	}
	return root
}

func TestMemoryIsTheLeastOfTheHostsAndItsGroups(t *testing.T) {
	t.Parallel()
	const info, total, groups = "proc/meminfo", "MemTotal:        8388608 kB\nMemFree: 1 kB\n", "proc/self/cgroup"
	for name, c := range map[string]struct {
		root fstest.MapFS
		want int
	}{
		"unknown":       {host(), 0},
		"no limit":      {host(info, total, groups, "0::/a\n", "sys/fs/cgroup/a/memory.max", "max\n"), 8 << 30},
		"a group above": {host(info, total, groups, "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max", "5000\n", "sys/fs/cgroup/a/memory.high", "4000\n"), 4000},
		"a container":   {host(info, total, groups, "0::/\n", "sys/fs/cgroup/memory.max", "3000\n"), 3000},
		"version 1":     {host(info, total, groups, "5:cpu:/\n4:memory:/docker/x\n", "sys/fs/cgroup/memory/memory.limit_in_bytes", "2000\n"), 2000},
	} {
		if got := memoryIn(c.root); got != c.want {
			t.Errorf("%s: %d bytes, not %d", name, got, c.want)
		}
	}
}

func TestAnInterfaceThatTellsNoRateDoesNotCount(t *testing.T) {
	t.Parallel()
	if kbps := fastestIn(host("sys/class/net/a/speed", "-1\n")); kbps != 0 {
		t.Errorf("a virtual interface has %d Kb/s", kbps)
	}
	if kbps := fastestIn(host("sys/class/net/a/speed", "-1\n", "sys/class/net/b/speed", "10000\n", "sys/class/net/c/speed", "100\n")); kbps != 10e6 {
		t.Errorf("the fastest has %d Kb/s", kbps)
	}
}
