package measure

import (
	"github.com/prometheus/procfs"
)

// Cores is where the time of a machine's cores went, in core-seconds.
type Cores struct {
	Programs float64 // outside the kernel
	Calls    float64 // in the kernel, for a program
	Packets  float64 // in interrupts, nearly all of which are the network's
	Disk     float64 // idle, while a program waited for a disk
	Stolen   float64 // by the host of a virtual machine
	Idle     float64
}

// All returns the sum.
func (c Cores) All() float64 { return c.Programs + c.Calls + c.Packets + c.Disk + c.Stolen + c.Idle }

// MachineUsage is what a whole machine did since the last reading, which was about a second before Time.
type MachineUsage struct {
	Name string
	Time Time
	Cores
	Sent, Resent float64 // TCP segments
}

// Add adds a multiple of another's figures.
func (m *MachineUsage) Add(other MachineUsage, times float64) {
	m.Programs, m.Calls = m.Programs+times*other.Programs, m.Calls+times*other.Calls
	m.Packets, m.Disk = m.Packets+times*other.Packets, m.Disk+times*other.Disk
	m.Stolen, m.Idle = m.Stolen+times*other.Stolen, m.Idle+times*other.Idle
	m.Sent, m.Resent = m.Sent+times*other.Sent, m.Resent+times*other.Resent
}

// MachineMeter reads /proc. One goroutine may use it.
type MachineMeter struct{ before *MachineUsage }

// Read returns nothing at its first call, or where there is no /proc.
func (m *MachineMeter) Read(name string, now Time) []MachineUsage {
	before, total := m.before, sinceBoot()
	if m.before = total; before == nil || total == nil {
		return nil
	}
	usage := *total
	usage.Name, usage.Time = name, now
	usage.Add(*before, -1)
	return []MachineUsage{usage}
}

func sinceBoot() *MachineUsage {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	stat, err := fs.Stat()
	if err != nil {
		return nil
	}
	cpu := stat.CPUTotal
	total := &MachineUsage{Cores: Cores{
		Programs: cpu.User + cpu.Nice, Calls: cpu.System, Packets: cpu.IRQ + cpu.SoftIRQ,
		Disk: cpu.Iowait, Stolen: cpu.Steal, Idle: cpu.Idle,
	}}
	if self, err := fs.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.Tcp.OutSegs != nil && snmp.Tcp.RetransSegs != nil {
			total.Sent, total.Resent = *snmp.Tcp.OutSegs, *snmp.Tcp.RetransSegs
		}
	}
	return total
}
