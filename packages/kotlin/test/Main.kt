// e2e/phones_test.go runs this twice against a node, with the types of testdata/phones in Schema.kt.
import java.io.File
import java.math.BigDecimal
import java.math.BigInteger
import java.time.Instant
import java.time.LocalDate
import java.time.LocalDateTime
import java.time.LocalTime
import java.time.ZoneOffset
import java.util.Locale
import java.util.concurrent.atomic.AtomicInteger
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.TimeoutCancellationException
import kotlinx.coroutines.async
import kotlinx.coroutines.awaitCancellation
import kotlinx.coroutines.cancelAndJoin
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.last
import kotlinx.coroutines.flow.onEach
import kotlinx.coroutines.joinAll
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeout
import levada.*
import schema.*

private lateinit var url: String
private lateinit var directory: File

fun main(args: Array<String>): Unit = runBlocking {
    Locale.setDefault(Locale.forLanguageTag("ar-EG")) // which has digits of its own
    url = args[0]
    directory = File(args[1])
    if (args[2] == "first") return@runBlocking writesOfflineAndIsKilled()
    if (args[2] == "full") return@runBlocking logsOutOnAFullDisk()
    readsAndWritesJson()
    sendsWhatAKilledProcessWrote()
    readsNestedRowsWithEveryChoice()
    keepsEveryValue()
    spellsAwkwardNames()
    followsUntilCancelled()
    usesIdsThatPostgresMakes()
    callsMutators()
    retriesAndDiscardsFailedWrites()
    preloadsAndUpdatesConditionally()
    makesConditionsOnWhatItWasGiven()
    keepsAnOutcomeUntilTheAppHasIt()
    renewsTokens()
    logsOut()
    refusesClearly()
    letsGoOfTheStoreWhenCancelled()
    println("all passed") // and it exits by itself
}

private suspend fun open(
    store: File? = null,
    told: (Outcome) -> Unit = {
    },
    token: suspend () -> String = { fetchToken() },
) = Levada.open(listOf(url), store, "1", onOutcome = told, token = token)

private suspend fun withClient(test: suspend Levada.() -> Unit) = open().run {
    test()
    close()
}

private fun same(got: Any?, want: Any?) = check(got == want) { "\ngot  $got\nwant $want" }

private fun all(vararg values: Any?) = values.toList()

private suspend fun fails(code: String, action: suspend () -> Any?) = same(
    (
        runCatching {
            action()
        }.exceptionOrNull() as? LevadaException
        )?.code,
    code,
)

private suspend fun Levada.save(vararg ops: Op) = write(*ops).outcome().let {
    if (it is Outcome.Rejected) throw it.error else it as Outcome.Saved
}

private suspend fun Levada.titles(query: Query<IssueRow>) = get(query).map { it.title }

private suspend fun <R : SyncedRow> Levada.shown(query: Query<R>) = watch(query).first().rows

private fun readsAndWritesJson() {
    val value =
        mapOf("" to all(null, true, Long.MIN_VALUE, -0.0, 1e300, "é😀\ud800\u0000\"\\", emptyMap<String, Any>()))
    same(Json(String(Json.of(value).text.toByteArray())).value, value)
    same(Json(""" [ "\/\b\f\n\r\t\u00E9" , -0 ] """).value, all("/\b\u000c\n\r\té", -0.0))
    for (text in listOf("", "[1,", "{1:2}", "\"a", "\"\\", "\"\\u1", "1 2", "nope")) {
        check(runCatching { Json(text).value }.exceptionOrNull() is IllegalArgumentException) { text }
    }
    for (other in all(Double.NaN, mapOf(1 to 2), Any())) {
        check(
            runCatching {
                Json.of(other)
            }.exceptionOrNull() is IllegalArgumentException,
        )
    }
}

private suspend fun writesOfflineAndIsKilled(): Unit = with(open(directory)) {
    get(Queries.issues(project = 7))
    pause()
    write(IssueTable.insert(projectId = 8, title = "Offline"))
    write(IssueTable.insert(projectId = 8, title = ""))
    same(all(status.value.paused, status.value.pendingWrites), all(true, 2))
    beKilled()
}

private suspend fun sendsWhatAKilledProcessWrote() {
    val (token, outcomes) = CompletableDeferred<String>() to Channel<Outcome>(Channel.UNLIMITED)
    with(open(directory, told = { outcomes.trySend(it) }, token::await)) {
        same(
            all(shown(Queries.issues(project = 7)).size, shown(Queries.issues(project = 8)).first().title),
            all(2, "Offline"),
        )
        same(all(status.value.connected, status.value.pendingWrites), all(false, 2))
        token.complete(fetchToken())
        check(outcomes.receive() is Outcome.Saved && outcomes.receive() is Outcome.Rejected)
        catchUp()
        same(titles(Queries.issues(project = 8)), all("Offline"))
        failedWrites.value.single().discard()
        close()
    }
}

private suspend fun readsNestedRowsWithEveryChoice() = withClient {
    val (first, second) = get(Queries.issues(project = 7))
    same(all(first.assignee?.name, first.comments.single().body, first.talk.count), all("Ben", "On it", 1L))
    same(
        all(second.assignee, second.comments, second.talk.count, second.has("assignee_id")),
        all(null, all(), 0L, true),
    )
    same(first.watchers.map { it.salary to it.has("salary") }, all(10L to true, null to false))

    same(titles(Queries.issues(project = 7, assignee = Value(null))), all(second.title))
    same(titles(Queries.issues(project = 7, assignee = Value(2))), all(first.title))
    same(titles(Queries.issues(project = 7, statuses = emptyList())), all())
    same(titles(Queries.issues(project = 7, byTitle = true)), all(first.title))
    same(titles(Queries.issues(project = 7, order = IssuesOrder.titleDesc, limit = 1)), all(second.title))
    same(titles(Queries.issues(project = 7, order = IssuesOrder.titleDesc, after = second)), all(first.title))
    val paged = Queries.issues(project = 7, order = IssuesOrder.titleDesc, limit = 1)
    watch(paged).first { result ->
        if (result is QueryResult.Complete && result.hasMore && result.rows.size == 1) loadMore(paged)
        result is QueryResult.Complete && result.rows.size == 2
    }
    val year = get(Queries.byYear(project = 7, zone = "UTC")).single()
    same(all(year.year?.year, year.sum), all(first.createdAt!!.atOffset(ZoneOffset.UTC).year, BigDecimal.ZERO))
}

private suspend fun keepsEveryValue() = withClient {
    val (words, exact) = "é 😀 \"\\\n" to Json("""{"n":  1.50, "big": 12345678901234567890123}""")
    val (at, amount) = Instant.parse("2026-01-31T09:30:00.000001Z") to BigDecimal("12345678901234567890.10")
    val (wall, day, clock) = Triple(
        LocalDateTime.of(2026, 7, 1, 23, 59),
        LocalDate.of(2026, 1, 31),
        LocalTime.of(9, 0, 59, 1000),
    )
    val (ides, future) = LocalDateTime.of(-43, 3, 15, 0, 0) to LocalDate.of(12026, 1, 1)
    val (ids, docs) = listOf(Long.MIN_VALUE, null) to listOf(Json.of(null), null, Json.of(listOf(1)))
    save(
        SampleTable.insert(
            id = Long.MAX_VALUE, amount = amount, ratio = Double.NaN, done = false, words = words,
            code = "00000000-0000-0000-0000-00000000000a",
            mood = Mood.inProgress, moods = Mood.values + null, list = List_.a,
            at = at.plusNanos(
                999,
            ),
            wall = wall, day = day, clock = clock, span = "1 day", data = byteArrayOf(0, -1), doc = exact,
            tags = Json.of(mapOf("size" to 3, "all" to all("x", true))), ids = ids, docs = docs,
        ),
        SampleTable.insert(
            id = Long.MIN_VALUE, amount = BigDecimal("1E+3"), ratio = -0.0, at = Instant.MAX, wall = ides, day = future,
            clock = LocalTime.MAX, data = byteArrayOf(), doc = Json.of(null), ids = emptyList(), note = Value(null),
        ),
    )
    awaitSql(
        "SELECT at = '2026-01-31 09:30:00.000001Z' AND wall = '2026-07-01 23:59' AND day = '2026-01-31' " +
            "AND clock = '09:00:59.000001' AND data = '\\x00ff' " +
            "AND docs[2] IS NULL AND docs[1] = 'null' FROM sample WHERE id > 0",
    )
    val (b, a) = get(Queries.samples())
    same(all(a.id, a.amount, a.ratio, a.done, a.words), all(Long.MAX_VALUE, amount, Double.NaN, false, words))
    same(
        all(a.mood, a.moods, a.list, a.at, a.wall, a.day, a.clock),
        all(Mood.inProgress, Mood.values + null, List_.a, at, wall, day, clock),
    )
    same(all(a.span, a.data?.toList(), a.doc, a.ids, a.docs), all("1 day", listOf<Byte>(0, -1), exact, ids, docs))
    same(all(a.note, a.twice), all("none", amount + amount))
    same(
        all(b.id, b.amount, b.ratio, b.at, b.wall, b.day),
        all(Long.MIN_VALUE, BigDecimal(1000), -0.0, Instant.MAX, ides, future),
    )
    same(
        all(b.clock, b.data?.size, b.doc, b.tags, b.ids, b.note),
        all(LocalTime.MAX, 0, Json("null"), null, all(), null),
    )

    for (query in listOf(
        Queries.samples(id = a.id),
        Queries.samples(at = at),
        Queries.samples(in_ = listOf(Mood.inProgress, Mood.null_)),
        Queries.samples(ids = listOf(Long.MIN_VALUE)),
        Queries.samples(tags = all("x", true)),
        Queries.samples(limit_ = 3),
    )) {
        same(get(query), all(a))
    }
    save(SampleTable.update(id = a.id, words = Value(null), ratio = Value(1.0)))
    with(get(Queries.samples(id = a.id)).single()) { same(all(this.words, ratio, done), all(null, 1.0, false)) }

    exec("ALTER TYPE mood ADD VALUE 'later'")
    exec("INSERT INTO sample (id, amount, mood, ids, docs) VALUES (1, 'NaN', 'later', '{{1},{2}}', '[0:0]={1}')")
    catchUp()
    val later = get(Queries.samples(id = 1)).single()
    same(all(later.mood?.label, later.docs, later.literals["ids"]), all("later", all(Json("1")), all(all(1L), all(2L))))
    fails("bad_value") { later.ids }
    fails("bad_value") { later.amount }
}

private suspend fun spellsAwkwardNames() = withClient {
    save(
        OrderLineTable.insert(
            n2nd = 1, class_ = "a", in_ = "b", fun_ = "c", has = "d", u540d = "e", aBCD = "f", n = "g", isOpen = true,
        ),
    )
    awaitSql("SELECT \"名\" = 'e' AND \"a \$b \"\"c\"\" \\d\" = 'f' AND \"%\" = 'g' FROM \"Order Line\"")
    same(get(Queries.hiding()).first().issueId?.title, "Fix the login")
    with(get(Queries.class_()).single()) {
        same(all(n2nd, class_, in_, fun_, has_, aBCD, isOpen, open), all(1L, "a", "b", "c", "d", "f", true, null))
    }
}

private suspend fun followsUntilCancelled() = coroutineScope {
    val (query, told) = Queries.issues(project = 9) to AtomicInteger()
    val levada = withContext(Tracer { _, result -> if (result != null) told.incrementAndGet() }) { open() }
    suspend fun add(title: String) {
        exec("INSERT INTO issue (project_id, title) VALUES (9, '$title')")
        levada.catchUp()
    }
    same(query, Queries.issues(project = 9))
    val seen = Channel<QueryResult<IssuesItem>>()
    val watching = launch { levada.watch(query).collect(seen::send) }
    while (seen.receive() !is QueryResult.Complete) continue
    add("a")
    val kept = seen.receive().rows.single()
    for (title in listOf("b", "c", "d")) add(title)
    val later = seen.receive().let { if (it.rows.size < 4) seen.receive() else it }
    check(later.rows.size == 4 && later.rows.first() === kept) { "want a slow collector to skip, and the same row" }

    watching.cancelAndJoin()
    levada.catchUp()
    told.set(0)
    add("e")
    same(told.get(), 0)

    val opened = CompletableDeferred<Unit>()
    val last = async { levada.watch(query).onEach { opened.complete(Unit) }.last() }
    opened.await()
    levada.pause()
    val unsent = levada.write(IssueTable.delete(id = kept.id))
    levada.close()
    check(kept !in last.await().rows)
    same(
        all((unsent.outcome() as Outcome.Unknown).error.code, levada.status.value.ended?.code),
        all("closed", "closed"),
    )
    fails("closed") { levada.get(query) }
    levada.close()
}

private suspend fun usesIdsThatPostgresMakes() = withClient {
    val query = Queries.issues(project = 10)
    get(query)
    pause()
    val id = temporaryId()
    val write =
        write(
            IssueTable.insert(temporaryId = id, projectId = 10, title = "New"),
            CommentTable.insert(issueId = id, body = "First"),
        )
    val pending = shown(query).single()
    same(all(pending.id, pending.createdAt, pending.has("created_at")), all(id, null, false))
    same(all(write.temporaryIds.first(), pending.comments.single().body), all(id, "First"))
    resume()
    val real = (write.outcome() as Outcome.Saved).ids[id]
    with(get(query).single()) { same(all(this.id, has("created_at"), talk.count), all(real, true, 1L)) }
}

private suspend fun callsMutators() = withClient {
    val query = Queries.issues(project = 10)
    val id = get(query).single().id
    pause()
    val args = mapOf("id" to id.toBigInteger(), "\$bigint" to "mine")
    val write =
        mutate("close", args + ("data" to byteArrayOf(1)), guess = listOf(IssueTable.update(id = id, status = 8)))
    same(shown(query).single().status, 8L)
    resume()
    val value = (write.outcome() as Outcome.Saved).value as Map<*, *>
    same(
        all(value - "data", (value["data"] as ByteArray).single().toInt(), get(query).single().status),
        all(args, 1, 9L),
    )

    val exact = """{"hash": 12345678901234567890, "rate": 1.123456789012345678, "${'$'}bytes": "mine"}"""
    mutate("close", mapOf("id" to id.toBigInteger(), "doc" to Json(exact), "price" to BigDecimal("19.90"))).outcome()
    val sent = """{"doc": ${exact.replace("$", "$$")}, "price": "19.90"}"""
    awaitSql("SELECT count(*) = 1 FROM call WHERE args - 'id' = '$sent'")

    mutate("close", mapOf("id" to BigInteger.ZERO)).outcome()
    val failed = failedWrites.first { it.isNotEmpty() }.single()
    same(
        all(failed.mutator, failed.args, failed.error.message),
        all("close", mapOf("id" to BigInteger.ZERO), "There is no such issue."),
    )
}

private suspend fun retriesAndDiscardsFailedWrites() = withClient {
    fails("constraint") { save(IssueTable.insert(projectId = 11, title = "Orphan", assigneeId = 3)) }
    fails("not_found") { save(IssueTable.update(id = 0, title = "Nothing")) }
    val (orphan, nothing) = failedWrites.value
    with(orphan.ops.single()) {
        same(all(orphan.held, kind, table, row["title"]), all(false, Op.Kind.INSERT, "issue", "Orphan"))
    }
    exec("INSERT INTO person VALUES (3, 'Cy')")
    check(orphan.retry().outcome() is Outcome.Saved)
    nothing.discard()
    fails("not_kept") { nothing.retry() }
    same(failedWrites.value, all())
}

private suspend fun preloadsAndUpdatesConditionally() = withClient {
    same(preload(Queries.issues(project = 8)).first { it is QueryResult.Complete }.rows, all())
    pause()
    val issue = shown(Queries.issues(project = 8, limit = 1)).single()
    exec("UPDATE issue SET status = 1 WHERE project_id = 8")
    val before = isPending("issue", mapOf("id" to issue.id))
    val write = write(IssueTable.update(id = issue.id, status = 2).ifUnchanged("status"))
    same(all(before, isPending("issue", mapOf("id" to issue.id))), all(false, true))
    resume()
    same((write.outcome() as Outcome.Rejected).error.code, "changed")
    same(failedWrites.value.single().ops.map { it.kind }, all(Op.Kind.UPDATE))
    check(failedWrites.value.single().retry(anyway = true).outcome() is Outcome.Saved)
}

private suspend fun makesConditionsOnWhatItWasGiven() = withClient {
    val query = Queries.issues(project = 8, limit = 1)
    val first = get(query).single()
    suspend fun retitle(title: String, seen: SyncedRow? = null) =
        write(IssueTable.update(id = first.id, title = title).ifUnchanged("title", seen = seen).ifUnchanged("status"))
    suspend fun Write.isSaved() = outcome() is Outcome.Saved

    exec("UPDATE issue SET title = 'Theirs' WHERE id = ${first.id}")
    catchUp()
    check(!retitle("Unaware").isSaved())
    same(get(query).single().title, "Theirs")
    check(!retitle("From a form", first).isSaved())

    pause()
    val pending = retitle("Alike")
    val form = shown(query).single()
    exec("UPDATE issue SET title = 'Alike', status = 3 - status WHERE id = ${first.id}")
    resume()
    check(!pending.isSaved())
    get(query)
    check(!write(IssueTable.update(id = first.id, title = "On a rejected").ifUnchanged("title", seen = form)).isSaved())
    check(retitle("Aware").isSaved())
}

private suspend fun keepsAnOutcomeUntilTheAppHasIt() = coroutineScope {
    val (store, afterAKill) = File(directory, "untold") to File(directory, "untold-copy")
    val levada = open(store, told = { ProcessBuilder("cp", "-R", "$store", "$afterAKill").start().waitFor() })
    val write = levada.write(IssueTable.insert(projectId = 12, title = "Untold"))
    val outcome = async { write.outcome() } // which may come a moment after the status
    List(100) { launch { while (!outcome.isCompleted) levada.temporaryId() } }.joinAll()
    levada.close()
    val told = mutableListOf<Long>()
    val copy = open(afterAKill, told = { told += it.write }, token = { awaitCancellation() })
    copy.pause() // stored outcomes come with the core's first step, which may follow the open
    copy.close()
    same(told, all(write.id))
}

private suspend fun logsOutOnAFullDisk() {
    val store = File(directory, "full")
    val levada = open(store, token = { awaitCancellation() })
    while (runCatching {
            levada.write(IssueTable.insert(projectId = 1, title = "x".repeat(100_000)))
        }.isSuccess
    ) {
        continue
    }
    same(levada.status.first { it.ended != null }.ended?.code, "disk_full")
    levada.logout(discardUnsaved = true)
    same(store.list()?.toList(), all())
    println("logged out")
}

private suspend fun renewsTokens() {
    val (calls, failureSeen, renewed) = Triple(
        AtomicInteger(),
        CompletableDeferred<Unit>(),
        CompletableDeferred<Unit>(),
    )
    val levada = open {
        when (calls.incrementAndGet()) {
            1 -> withTimeout(1) { awaitCancellation() }
            2 -> failureSeen.await().let { fetchToken(seconds = 3) }
            else -> fetchToken().also { renewed.complete(Unit) }
        }
    }
    levada.status.first { it.tokenError is TimeoutCancellationException }
    failureSeen.complete(Unit)
    renewed.await()
    levada.refreshToken()
    levada.catchUp()
    same(all(levada.status.value.connected, levada.status.value.tokenError), all(true, null))
    levada.close()
}

private suspend fun logsOut(): Unit = with(open(File(directory, "logout"))) {
    get(Queries.issues(project = 7))
    pause()
    write(IssueTable.update(id = 1, title = "Never sent"))
    fails("unsaved") { logout() }
    same(status.value.pendingWrites, 1)
    logout(discardUnsaved = true)
    fails("closed") { resume() }
    same(File(directory, "logout").walk().filter { it.isFile && it.length() > 0 }.toList(), all())
}

private suspend fun refusesClearly(): Unit = with(open(directory)) {
    fails("bad_request") { Levada.open(emptyList(), null) }
    fails("in_use") { open(directory) }
    repeat(2) {
        fails("mine") { get(Query<SyncedRow>("""{"from": "Order Line"}""", { throw LevadaException("mine", "") })) }
        catchUp()
    }
    fails("bad_request") { get(Query("{", ::SyncedRow)) }
    fails("bad_query") { get(Query("""{"from": "nothing"}""", ::SyncedRow)) }
    same(status.value.outdated, null)
    fails("undeclared") { get(Query("""{"from": "watcher"}""", ::SyncedRow)) }
    same(status.first { it.outdated != null }.outdated?.code, "undeclared")
    close()
}

private suspend fun letsGoOfTheStoreWhenCancelled() = coroutineScope {
    val cancelled = CompletableDeferred<Unit>()
    val reading = CompletableDeferred<Unit>()
    val opening =
        launch(
            Tracer { _, _ ->
                reading.complete(Unit).also { runBlocking { cancelled.await() } }
            },
            CoroutineStart.UNDISPATCHED,
        ) {
            open(directory) { awaitCancellation() }
        }
    reading.await()
    opening.cancel()
    cancelled.complete(Unit)
    opening.join()
    open(directory) { awaitCancellation() }.close()
}
