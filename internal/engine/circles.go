package engine

import (
	"runtime/debug"

	"github.com/levada-sync/levada/internal/engine/circles"
	"github.com/levada-sync/levada/internal/ivm"
	"github.com/levada-sync/levada/internal/query"
	"github.com/levada-sync/levada/internal/query/compile"
	"github.com/levada-sync/levada/internal/store"
)

// Circles returns those that a user is in at the latest commit, or none if there is no copy.
func (e *Engine) Circles(claims query.Values) (found []circles.Circle) {
	e.Borrow(func(compiler *compile.Compiler, snapshot store.Snapshot, env ivm.Env) {
		defer func() {
			if cause := recover(); cause != nil { // a hint must not end a node
				e.config.Log.Error("a bug left a client without a place; please report it", "panic", cause, "stack", string(debug.Stack()))
			}
		}()
		finder := e.circles.Load()
		if finder == nil || finder.Compiler != compiler {
			finder = &circles.Finder{Compiler: compiler}
			e.circles.Store(finder)
		}
		found = finder.Find(claims, snapshot, env)
	})
	return found
}
