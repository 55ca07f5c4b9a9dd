package install

var ErrEarlyBuildRuns = errEarlyBuildRuns

const FirstRollingVersion = firstRollingVersion

func (h *hostFunction) Name() string { return h.name }

var HostFunctions = hostFunctions
var InstallSQL = installSQL
var Released = released
