//go:build !linux

package run

import "errors"

func (r *runner) pin() (unpin func() error, err error) {
	if r.NodeCores > 0 {
		return nil, errors.New("--node-cores needs Linux")
	}
	return func() error { return nil }, nil
}
