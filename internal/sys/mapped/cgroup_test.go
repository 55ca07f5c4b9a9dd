package mapped

import (
	"testing"
	"testing/fstest"
)

func TestEveryKindOfCgroupLimitsMemory(t *testing.T) {
	for name, c := range map[string]struct{ own, dir, limit, stat string }{
		"a container":     {"0::/", "", "memory.max", "anon 100\nfile_mapped 200"},
		"a service":       {"0::/a.slice/b.service", "a.slice/b.service/", "memory.max", "anon 100\nfile_mapped 200"},
		"its slice":       {"0::/a.slice/b.service", "a.slice/", "memory.max", "anon 100\nfile_mapped 200"},
		"under version 1": {"0::/\n4:cpu,memory:/docker/1", "memory/", "memory.limit_in_bytes", "rss 1\ntotal_rss 100\ntotal_mapped_file 200"},
	} {
		dir := "sys/fs/cgroup/" + c.dir
		m := memoryOf(fstest.MapFS{
			"proc/meminfo":      {Data: []byte("MemTotal: 64 kB\nMemAvailable: 32 kB\n")},
			"proc/self/cgroup":  {Data: []byte(c.own + "\n")},
			dir + c.limit:       {Data: []byte("1000\n")},
			dir + "memory.stat": {Data: []byte(c.stat)},
		})
		if m != (memory{all: 1000, room: 900, unmapped: 700}) {
			t.Errorf("%s has %+v", name, m)
		}
	}
}

func TestWhatOtherProcessesHaveMappedIsRoomButNotUnmapped(t *testing.T) {
	m := memoryOf(fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 64 kB\nMemAvailable: 32 kB\nMapped: 30 kB\n")}})
	if m != (memory{all: 64 << 10, room: 32 << 10, unmapped: 2 << 10}) {
		t.Errorf("the machine has %+v", m)
	}
}
