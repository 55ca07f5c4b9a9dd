package node

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/levada-sync/levada/internal/sys/mapped"
)

// leastAddressSpace is what a node with an empty copy reserves, beyond the Go runtime's own: two memtables of half a
// gigabyte each during a flush, and room to merge. Only the part that it uses takes memory.
const leastAddressSpace = 3 << 29

// checkAddressSpace fails a node that could never build its copy. It would otherwise read all of Postgres again and again.
func (n *Node) checkAddressSpace() error {
	probe, err := mapped.Zeroes(leastAddressSpace)
	if err != nil {
		return fmt.Errorf("%w: a node reserves far more address space than it uses, so lift its limit (ulimit -v, or "+
			"LimitAS in systemd), or set vm.overcommit_memory to 0. To bound its memory, use a container's limit", err)
	}
	mapped.Free(probe)
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &limit) == nil && limit.Cur != unix.RLIM_INFINITY {
		n.options.Logger.Warn("the address space is limited (ulimit -v). The copy counts against that twice during a "+
			"merge, and a node that reaches the limit stops. To bound its memory, use a container's limit instead",
			"limit_mib", limit.Cur>>20)
	}
	return nil
}
