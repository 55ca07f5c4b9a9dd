package levada

/** How the client stands with its nodes. */
data class SyncStatus(
    val connected: Boolean = false,
    val paused: Boolean = false,
    /** Those that are not settled yet. */
    val pendingWrites: Int = 0,
    /** Those that wait for a person after a restore. See [Levada.failedWrites]. */
    val heldWrites: Int = 0,
    /** Of a large load that is under way. Both are 0 otherwise. */
    val receivedBytes: Long = 0,
    val totalBytes: Long = 0,
    /** What your `token` function threw, if its last call failed. It is called again after a while. */
    val tokenError: Throwable? = null,
    /** Why nodes refuse the user's tokens. The client goes on asking for others. */
    val unauthorized: LevadaException? = null,
    /** Asks for a new version of the app: one of its queries is refused as `undeclared` or `old_schema`. */
    val outdated: LevadaException? = null,
    /** Why the client has given up. [Levada.resume] tries again. */
    val stopped: LevadaException? = null,
    /** Why the client does no more, as when its disk is full. Open it again. */
    val ended: LevadaException? = null,
    /**
     * Says that a restore has lost writes of this device (`ledger_behind`), or that Postgres has forgotten the device
     * (`client_expired`). The client has gone on by itself. It stays set until the next launch.
     */
    val notice: LevadaException? = null,
) {
    internal fun told(event: Fields) = copy(
        connected = event.flag("connected"),
        paused = event.flag("paused"),
        pendingWrites = event.count("pending").toInt(),
        heldWrites = event.count("held").toInt(),
        receivedBytes = event.fields("progress").count("received"),
        totalBytes = event.fields("progress").count("total"),
        unauthorized = event.error("unauthorized"),
        outdated = event.error("outdated"),
        stopped = event.error("stopped"),
        notice = event.error("notice"),
    )
}
