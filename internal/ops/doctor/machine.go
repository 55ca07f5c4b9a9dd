package doctor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/ops/admin"
	"github.com/levada-sync/levada/internal/sys/cores"
	"github.com/levada-sync/levada/internal/sys/mapped"
)

const (
	fewFiles     = 16_384
	shortBacklog = 4096 // for the clients of a dead node, who all come at once
)

func (d *doctor) checkMachine(context.Context) {
	if cores := cores.Most(); cores < 2 {
		d.warn("with one core, opening a query delays commits: give a node two or more")
	} else {
		d.ok("%d cores", cores)
	}
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err == nil && files.Cur < fewFiles {
		d.warn("a process may open %d files, and each client is one: raise ulimit -Hn, or systemd's LimitNOFILE",
			files.Cur)
	} else if err == nil {
		d.ok("a process may open %d files, which allows %d clients on a node", files.Cur, files.Cur/10*9)
	}
	if backlog, err := readNumber("/proc/sys/net/core/somaxconn"); err == nil && backlog < shortBacklog {
		d.warn("only %d connections can wait to be accepted: run sysctl -w net.core.somaxconn=%d",
			backlog, shortBacklog)
	}

	// A copy is about the size of its tables in Postgres, or smaller, and for a moment twice that when it is merged.
	var copyBytes int64
	if d.postgres != nil {
		copyBytes = d.postgres.Bytes
	}
	if memory := mapped.Memory(); memory > 0 && memory < copyBytes {
		d.warn("the tables take %s, and there is %s of memory, so opening queries may wait for the disk: "+
			"add memory, or sync fewer columns", admin.Bytes(copyBytes), admin.Bytes(memory))
	} else if memory > 0 {
		d.ok("%s of memory", admin.Bytes(memory))
	}
	if d.Log.URLs == "" {
		d.checkFolder(2*copyBytes + d.Log.MaxBytes)
	} else {
		d.checkFolder(2 * copyBytes)
	}
}

func (d *doctor) checkFolder(need int64) {
	dir, _ := filepath.Abs(d.Data)
	var disk unix.Statfs_t
	err := unix.Statfs(dir, &disk)
	for ; errors.Is(err, fs.ErrNotExist) && dir != filepath.Dir(dir); err = unix.Statfs(dir, &disk) {
		dir = filepath.Dir(dir) // in which a node would make the folder
	}
	if err == nil {
		err = unix.Access(dir+"/.", unix.W_OK)
	}
	if err != nil {
		d.fail("%s: %v: give --data a folder that this user may write", dir, err)
		return
	}
	if free := int64(disk.Bavail) * int64(disk.Bsize); free+used(d.Data) < need {
		d.warn("%s has %s free, and a node may need %s: give --data a larger disk",
			dir, admin.Bytes(free), admin.Bytes(need))
	} else {
		d.ok("%s has %s free; a node may need %s", dir, admin.Bytes(free), admin.Bytes(need))
	}
}

// used adds up what it can see. A running node's files come and go.
func used(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil {
			bytes += file.Size()
		}
		return nil
	})
	return bytes
}

func readNumber(file string) (int, error) {
	text, _ := os.ReadFile(file) // then there is none
	return strconv.Atoi(strings.TrimSpace(string(text)))
}
