package main

import (
	"errors"
	"fmt"

	"github.com/levada-sync/levada/internal/ops/config"
)

// weakPassword returns nothing for a flag that was not given.
func weakPassword(flag, secret string) []error {
	if err := config.CheckPassword(secret); secret != "" && err != nil {
		return []error{fmt.Errorf("--%s: %w", flag, err)}
	}
	return nil
}

// refuseWeak keeps a process from starting with any of these weaknesses, or with a weak cluster secret.
func (f *clusterFlags) refuseWeak(weak ...error) error {
	weak = append(weak, weakPassword("cluster-secret", f.secret)...)
	if len(weak) == 0 || f.allowWeak {
		return nil
	}
	return fmt.Errorf("%w\nIn development only, --allow-weak-secrets starts all the same", errors.Join(weak...))
}
