package levada

import java.io.File
import kotlin.coroutines.AbstractCoroutineContextElement
import kotlin.coroutines.CoroutineContext
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.ExperimentalCoroutinesApi
import kotlinx.coroutines.Job
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.SupervisorJob
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.MutableStateFlow
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.asStateFlow
import kotlinx.coroutines.flow.firstOrNull
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.flow.update
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext

/**
 * One user's replica on this device. Any thread may use it, and no function blocks its caller's.
 *
 * Its functions fail with a [LevadaException]. One that is cancelled may still have had its effect.
 */
class Levada private constructor(
    private val token: (suspend () -> String)?,
    private val onOutcome: (Outcome) -> Unit,
    private val tracer: Tracer?,
) {
    // The native client and all that follows are touched only here, so replies and events are applied
    // in the core's order.
    @OptIn(ExperimentalCoroutinesApi::class)
    private val serial = Dispatchers.IO.limitedParallelism(1)
    private val scope = CoroutineScope(SupervisorJob() + serial)
    private var native: NativeClient? = null
    private var asking: Job? = null
    private val queries = mutableMapOf<Long, Watch<*>>()
    private val writes = mutableMapOf<Long, CompletableDeferred<Outcome>>()
    private val latestStatus = MutableStateFlow(SyncStatus())
    private val latestFailed = MutableStateFlow(emptyList<FailedWrite>())

    val status: StateFlow<SyncStatus> = latestStatus.asStateFlow()

    /** The rejected and held writes, oldest first. They stay in the store until you retry or discard them. */
    val failedWrites: StateFlow<List<FailedWrite>> = latestFailed.asStateFlow()

    /**
     * Gives the rows that the device has, and then each change. To collect opens the query, and to cancel closes it.
     * A slow collector skips to the latest result.
     */
    fun <R : SyncedRow> watch(query: Query<R>): Flow<QueryResult<R>> = follow(query, query.request)

    /**
     * Adds a page to each open [watch] of a paged query, once a node has sent it. However rows move, none is missed or
     * shown twice. A watch that you collect anew has one page.
     */
    suspend fun loadMore(query: Query<*>): Unit = withContext(serial) {
        for (id in queries.filterValues { it.request == query.request }.keys) tell("do" to "more", "query" to id)
    }

    /** Is [watch] for rows that the device should have for offline use. Its results list none. */
    fun <R : SyncedRow> preload(query: Query<R>): Flow<QueryResult<R>> = follow(
        query,
        query.request + ("preload" to true),
    )

    /** Waits for a complete result, which only a node can give. Offline, take the first result of [watch]. */
    suspend fun <R : SyncedRow> get(query: Query<R>): List<R> =
        when (val result = watch(query).firstOrNull { it !is QueryResult.Partial }) {
            null -> throw closedError()
            is QueryResult.Refused -> throw result.error
            else -> result.rows
        }

    /**
     * Runs operations as one transaction, after all earlier writes and at most once.
     * When this returns, queries have the write, and it survives a kill. [Write.outcome] says what Postgres made of it.
     */
    suspend fun write(ops: List<Op>): Write = track("do" to "write", "ops" to ops.map(Op::fields))

    suspend fun write(vararg ops: Op): Write = write(ops.asList())

    /**
     * Is [write] for a mutator on your backend. Until it is settled, queries show the operations in [guess].
     * [args] may hold what [Json.of] takes, a `ByteArray`, an `Instant` or a `BigDecimal` (sent as a string), and a
     * `BigInteger` for each `bigint`.
     */
    suspend fun mutate(name: String, args: Any?, guess: List<Op> = emptyList()): Write = track(
        "do" to "mutate",
        "name" to name,
        "args" to Json.of(encodeArguments(args)),
        "guess" to guess.map(Op::fields),
    )

    /**
     * Gives an id for an insert whose key Postgres makes, so that other operations of the same write can refer to
     * the row.
     */
    suspend fun temporaryId(): Long = call(fieldsOf("do" to "new_id")) { it.count("id") }

    /** Whether an unsettled write names the row with this key. Ask again when [status] changes. */
    suspend fun isPending(table: String, key: Map<String, Any?>): Boolean =
        call(fieldsOf("do" to "is_pending", "table" to table, "key" to key)) { it.flag("pending") }

    /** Waits until the device has every commit that was made before the call, such as one by your own API. */
    suspend fun catchUp(): Unit = when (val outcome = track("do" to "catch_up").outcome()) {
        is Outcome.Saved -> Unit
        is Outcome.Rejected -> throw outcome.error
        is Outcome.Held -> throw outcome.error
        is Outcome.Unknown -> throw outcome.error
    }

    /** Calls `token` now, as when the user's claims have changed. If that fails, [SyncStatus.tokenError] says why. */
    suspend fun refreshToken() {
        withContext(serial) { askForToken() }?.join()
    }

    /** Hangs up, as when the app leaves the screen. Queries and writes go on working on the device. */
    suspend fun pause(): Unit = tell("do" to "pause")

    /** Connects at once, after [pause] or [SyncStatus.stopped]. */
    suspend fun resume(): Unit = tell("do" to "resume")

    /** Connects anew, for when the device has changed its network. */
    suspend fun networkChanged(): Unit = tell("do" to "network")

    /**
     * Deletes the user's store, and closes the client.
     * If writes are pending or held, it fails with the code `unsaved` and changes nothing, unless
     * [discardUnsaved] is set.
     */
    suspend fun logout(discardUnsaved: Boolean = false): Unit =
        call(fieldsOf("do" to "logout", "discard" to discardUnsaved)) { release() }

    /**
     * Ends the flows of all queries. Unsent writes stay in the store. It works even in a coroutine that is
     * cancelled.
     */
    suspend fun close(): Unit = withContext(NonCancellable) { withContext(serial) { release() } }

    internal suspend fun tell(vararg request: Pair<String, Any?>): Unit = call(fieldsOf(*request)) {}

    internal suspend fun track(vararg request: Pair<String, Any?>): Write = call(fieldsOf(*request)) { reply ->
        val id = reply.count("write")
        Write(id, reply.list("ids"), writes.getOrPut(id, ::CompletableDeferred))
    }

    /** [accept] gets the reply before any later event is applied. */
    private suspend fun <T> call(request: Fields, accept: (Fields) -> T): T = withContext(serial) {
        accept((native ?: throw status.value.ended!!).call(request)).also { applyEvents() }
    }

    private inner class Watch<R : SyncedRow>(val query: Query<R>, val request: Fields) {
        val results = Channel<Pair<QueryResult<R>, Long>>(Channel.CONFLATED) // each with its number
        var rows = emptyList<R>()
        var id: Long? = null

        fun apply(event: Fields) {
            // The app's own class of rows may throw, which must stop no other event.
            val result = runCatching { query.apply(withPending(event), rows) }.onFailure(results::close).getOrNull()
            if (result == null) return
            tracer?.see?.invoke(event, result)
            rows = result.rows
            results.trySend(result to event.count("result"))
        }
    }

    private fun <R : SyncedRow> follow(query: Query<R>, request: Fields) = flow {
        val watch = Watch(query, request)
        try {
            call(request + ("confirms" to true)) { first ->
                queries[first.count("query").also { watch.id = it }] = watch
                watch.apply(first)
            }
            for ((result, number) in watch.results) {
                // Requests keep their order, so the core knows which result the app had when it made a write.
                scope.launch { runCatching { tell("do" to "handed", "query" to watch.id, "result" to number) } }
                emit(result)
            }
        } finally {
            scope.launch {
                if (queries.remove(watch.id) != null) runCatching { tell("do" to "close", "query" to watch.id) }
            }
        }
    }

    private fun applyEvents() {
        // Outcomes come last, so that whoever awaits one on another thread finds it among the failed writes.
        for (event in native?.events().orEmpty().sortedBy { it["event"] == "outcome" || it["event"] == "ended" }) {
            if (event["event"] != "result") tracer?.see?.invoke(event, null)
            when (event["event"]) {
                "result" -> queries[event.count("query")]?.apply(event)
                "status" -> latestStatus.update { it.told(event) }
                "kept" -> latestFailed.value = event.list<Fields>("writes").map { FailedWrite(this, it) }
                "outcome" -> settle(readOutcome(event))
                "token" -> askForToken()
                "ended" -> return end(event.error()!!)
            }
        }
        tracer?.see?.invoke(emptyMap(), null)
    }

    private fun settle(outcome: Outcome) {
        writes.remove(outcome.write)?.complete(outcome)
        // The core forgets an outcome at the next call, so the app must have heard of it by then.
        scope.launch(start = CoroutineStart.UNDISPATCHED) { onOutcome(outcome) }
    }

    private fun askForToken(): Job? {
        if (token == null || status.value.ended != null) return null
        asking?.cancel()
        asking = scope.launch {
            val asked = runCatching { withContext(Dispatchers.IO) { token.invoke() } }
            ensureActive() // a cancellation of the function's own, such as its timeout, is a failure like any other
            val told = runCatching { tell("do" to "token", "token" to asked.getOrNull()) }
            if (status.value.ended == null) {
                latestStatus.update { it.copy(tokenError = asked.exceptionOrNull() ?: told.exceptionOrNull()) }
            }
        }
        return asking
    }

    private fun release() {
        native?.close()
        native = null
        end(closedError())
    }

    /** Keeps the native client, which can still log out. */
    private fun end(why: LevadaException) {
        if (status.value.ended != null) return
        asking?.cancel()
        latestStatus.update { it.copy(connected = false, ended = why) }
        queries.values.forEach { it.results.close(why.takeIf { why.code != CLOSED }) }
        writes.forEach { (id, settled) -> settled.complete(Outcome.Unknown(id, why)) }
        queries.clear()
        writes.clear()
    }

    companion object {
        /**
         * Reads the user's store, and connects in the background to one of [urls]. It works offline.
         *
         * @param directory has a store for each user. If it is null, rows and unsent writes end with the client.
         * @param user is the `sub` of the tokens. Without it and [token], the client reads public
         * tables, and cannot write.
         * @param tables names, with over 64 synced tables, those that you write before you have queried them.
         * @param resetIfDamaged starts with an empty store where this would fail with `damaged`, and
         * loses its unsent writes.
         * @param onOutcome hears of every write, also those of earlier launches, and after a kill
         * perhaps twice. It must not block.
         * @param token is called now, and again before each token expires.
         */
        suspend fun open(
            urls: List<String>,
            directory: File?,
            user: String? = null,
            tables: List<String> = emptyList(),
            resetIfDamaged: Boolean = false,
            onOutcome: (Outcome) -> Unit = {},
            token: (suspend () -> String)? = null,
        ): Levada {
            require((user == null) == (token == null)) { "give both user and token, or neither" }
            require(user != "") { "user may be null, but not empty" }
            val client = Levada(token, onOutcome, currentCoroutineContext()[Tracer])
            val options = fieldsOf(
                "addrs" to urls,
                "directory" to directory?.absolutePath,
                "user" to user,
                "tables" to tables,
                "reset_if_damaged" to resetIfDamaged,
                "trace" to (client.tracer != null),
            )
            try {
                withContext(client.serial) {
                    client.native = NativeClient(options) { client.scope.launch { client.applyEvents() } }
                    client.applyEvents()
                }
            } catch (error: Throwable) {
                client.close() // or else a cancelled call would keep the store locked
                throw error
            }
            return client
        }
    }
}

/**
 * For the lab, in the context of [Levada.open]: sees each frame and event, with any result of it, and an empty one
 * after each list.
 */
internal class Tracer(val see: (Fields, QueryResult<*>?) -> Unit) : AbstractCoroutineContextElement(Tracer) {
    companion object : CoroutineContext.Key<Tracer>
}
