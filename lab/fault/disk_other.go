//go:build !linux

package fault

import "errors"

type disk struct{ dir string }

func getToMount() {}

func (*disk) mount() error   { return errors.ErrUnsupported }
func (*disk) unmount() error { return errors.ErrUnsupported }
func (*disk) free() error    { return errors.ErrUnsupported }
func (*disk) fill() error    { return errors.ErrUnsupported }
