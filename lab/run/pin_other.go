//go:build !linux

package run

import "errors"

func (r *runner) pin() error {
	if r.NodeCores > 0 {
		return errors.New("--node-cores needs Linux")
	}
	return nil
}
