package changelog

import "testing"

func TestATailerGivesUpOnItsDiskOnlyIfAnotherCanTakeTheSlot(t *testing.T) {
	for shared, config := range map[bool]Config{true: {}, false: {Server: &Server{}}} {
		holder := &tailer{TailerConfig: TailerConfig{Log: &Log{config: config}}}
		if patience := holder.options().DiskPatience; (patience > 0) != shared {
			t.Errorf("shared %t: its patience is %v", shared, patience)
		}
	}
}
