//go:build !linux

package load

func readMachine() machineTime { return machineTime{} }
