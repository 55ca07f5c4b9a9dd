package localpg

import "syscall"

// dieWithParent asks for SIGQUIT, on which the postmaster takes all its children with it.
func dieWithParent(attr *syscall.SysProcAttr) { attr.Pdeathsig = syscall.SIGQUIT }
