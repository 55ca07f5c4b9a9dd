// The lab's guests in Kotlin: see "Guests" in lab/README.md. Each is paused and relaunched now and then.
package levada.guests

import java.io.File
import java.time.Instant
import java.time.temporal.ChronoUnit
import java.util.Base64
import java.util.Collections
import java.util.IdentityHashMap
import java.util.concurrent.ConcurrentLinkedQueue
import kotlin.io.path.createTempDirectory
import kotlin.random.Random
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.Job
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.delay
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeoutOrNull
import levada.*

const val PATIENCE_MS = 60_000L

// Before one order in so many a guest goes offline, for up to so many orders; and likewise it is relaunched.
const val OFFLINE_ONE_IN = 20
const val LONGEST_OFFLINE = 10
const val RELAUNCH_ONE_IN = 20

private val events = ConcurrentLinkedQueue<String>()
private val problems = ConcurrentLinkedQueue<String>()

fun main(): Unit = runBlocking(Dispatchers.IO) {
    val stores = createTempDirectory("levada-guests-").toFile()
    val guests = mutableMapOf<Any?, Guest>()
    for (line in System.`in`.bufferedReader().lineSequence()) {
        val order = trusted<Fields>(Json(line).value)
        when (val verb = order["do"]) {
            "join" -> guests[order["guest"]] = Guest(this, order, File(stores, "${order["guest"]}"))

            "open", "write" -> guests.getValue(order["guest"]).take(order)

            else -> {
                guests.values.forEach { it.settle(end = verb == "end") }
                val notes = mapOf("events" to events, "problems" to problems)
                println(Json.of(notes.mapValues { generateSequence(it.value::poll).toList() }))
                if (verb == "end") break
            }
        }
    }
    guests.values.forEach { it.client.close() }
    stores.deleteRecursively()
}

private class Pane(val order: Fields, val watches: List<Watch>)

private class Watch {
    lateinit var job: Job

    @Volatile var isPartial = true
}

private class Guest(val scope: CoroutineScope, val join: Fields, val store: File) {
    lateinit var client: Levada
    val random = Random(join.count("seed"))
    val panes = mutableMapOf<Any?, Pane>()
    var lastWatch = 0
    var writes = 0
    var offlineFor = 0
    val history = History()
    var work = scope.launch { start() }

    suspend fun start() {
        val token = join["token"] as String
        val claims = trusted<Fields>(Json(String(Base64.getUrlDecoder().decode(token.split(".")[1]))).value)
        client =
            withContext(history.tracer()) {
                Levada.open(join.list("nodes"), store, "${claims["sub"]}", onOutcome = history::report) { token }
            }
        for (pane in panes.values.toList()) open(pane.order)
    }

    fun take(order: Fields) {
        val before = work
        work = scope.launch {
            before.join()
            upset()
            if (order["do"] == "open") open(order) else write(order)
        }
    }

    suspend fun upset() {
        if (random.nextInt(RELAUNCH_ONE_IN) == 0) {
            events += "was relaunched"
            panes.values.flatMap { it.watches }.forEach { it.job.cancelAndJoin() }
            client.pause() // or else the history would lack the frames that came last
            client.close()
            start()
            offlineFor = 0
        } else if (offlineFor > 0) {
            if (--offlineFor == 0) client.resume()
        } else if (random.nextInt(OFFLINE_ONE_IN) == 0) {
            events += "went offline"
            offlineFor = 1 + random.nextInt(LONGEST_OFFLINE)
            client.pause()
        }
    }

    suspend fun open(order: Fields) {
        panes[order["pane"]]?.watches?.forEach { it.job.cancelAndJoin() }
        panes[order["pane"]] = Pane(order, order.list<Fields>("queries").map { watch(it, order.fields("params")) })
    }

    fun watch(query: Fields, allParams: Fields) = Watch().apply {
        val (text, number) = Json.of(query).text to ++lastWatch
        val params = allParams.filterKeys { Json.of(mapOf("param" to it)).text in text }
        history.record("watched", "watch" to number, "query" to query, "params" to params)
        job = scope.launch {
            client.watch(Query(text, ::SyncedRow, params)).collect { result ->
                isPartial = result is QueryResult.Partial
                history.show(number, query, result)
            }
        }
    }

    suspend fun write(order: Fields) {
        history.record(
            "wrote",
            "write" to ++writes,
            "ops" to order["ops"],
            "expect_rejected" to order["expect_rejected"],
        )
        client.write(order.list<Fields>("ops").map(Op::read))
    }

    fun isQuiet() = with(client.status.value) { connected && pendingWrites == 0 } &&
        panes.values.flatMap { it.watches }.none { it.isPartial }

    suspend fun settle(end: Boolean) {
        work.join()
        offlineFor = 0
        if (client.status.value.paused) client.resume()
        withTimeoutOrNull(PATIENCE_MS) { while (!isQuiet()) delay(20) }
            ?: problems.add("${join["guest"]} never got quiet: ${client.status.value}")
        if (end) history.save(File("${join["folder"]}/${join["guest"]}.jsonl"))
    }
}

/**
 * The tracer notes where each result belongs among the lines, and the flow then gives its rows, unless it skips
 * that result.
 */
private class History {
    val lines: MutableList<MutableMap<String, Any?>> = Collections.synchronizedList(mutableListOf())
    val unfilled: MutableMap<QueryResult<*>, MutableMap<String, Any?>> = Collections.synchronizedMap(IdentityHashMap())
    var socket = 0

    fun line(vararg fields: Pair<String, Any?>) =
        mutableMapOf("us" to ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), *fields)

    fun record(kind: String, vararg fields: Pair<String, Any?>) {
        lines += line("kind" to kind, *fields)
    }

    fun tracer(): Tracer {
        val known = mutableSetOf<Any?>()
        // A query's first result comes ahead of the events that led to it, and is recorded where it belongs among them.
        var first: MutableMap<String, Any?>? = null
        return Tracer { event, result ->
            first?.takeIf { event.isEmpty() || (result != null && it.count("step") <= event.count("step")) }?.let {
                lines += it
                first = null
            }
            if (result != null) {
                val line = line("step" to event.count("step"), "write" to event.count("last_write"))
                unfilled[result] = line
                if (known.add(event["query"])) first = line else lines += line
            } else if (event["event"] == "frame") {
                recordFrame(event)
            } else if (event["event"] == "status") {
                (event.error("stopped") ?: event.error("unauthorized"))?.let { problems += "$it" }
            }
        }
    }

    fun recordFrame(frame: Fields) {
        frame["hello"]?.let { record("dialed", "addr" to it).also { socket++ } }
        frame["patch"]?.let { record("received", "socket" to socket, "patch" to it) }
        for (kind in listOf("sent", "received")) {
            frame[kind]?.let {
                record(
                    kind,
                    "socket" to socket,
                    "message" to Json("$it"),
                )
            }
        }
    }

    fun report(outcome: Outcome) {
        val (name, error) = when (outcome) {
            is Outcome.Saved -> "saved" to null
            is Outcome.Rejected -> "rejected" to outcome.error
            is Outcome.Held -> "unknown" to outcome.error
            is Outcome.Unknown -> "unknown" to outcome.error
        }
        record("reported", "write" to outcome.write, "outcome" to name, "code" to error?.code)
    }

    fun show(watch: Int, query: Fields, result: QueryResult<*>) {
        val (line, rows) = unfilled.remove(result)!! to result.rows.map { recorded(query, it.literals) }
        if (result is QueryResult.Refused) return
        synchronized(lines) {
            line +=
                mapOf(
                    "kind" to "showed",
                    "watch" to watch,
                    "complete" to (result is QueryResult.Complete),
                    "rows" to rows,
                )
        }
    }

    fun recorded(query: Fields, row: Fields): Fields = mapOf(
        "values" to (row - query.fields("related").keys).mapValues { plain(it.value) },
        "related" to
            query.fields("related").mapValues { (name, child) ->
                row.list<Fields>(name).map { recorded(trusted(child), it) }
            },
    )

    /** A history has the literals of the query language. */
    fun plain(value: Any?): Any? = when (value) {
        is List<*> -> value.map(::plain)
        is Map<*, *> -> plain(value["\$array"]) ?: Json(value["\$json"] as String)
        else -> value
    }

    fun save(file: File) = synchronized(lines) {
        record("ended", "stayed" to true)
        file.writeText(lines.filter { "kind" in it }.joinToString("") { Json.of(it).text.replace('\n', ' ') + "\n" })
    }
}
