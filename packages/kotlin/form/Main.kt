// The app that e2e/older_apps_test.go keeps open, and launches, through migrations. That file lists its commands.
import java.io.File
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import levada.*
import schema.*

fun main(args: Array<String>): Unit = runBlocking {
    val (url, directory, token) = args
    val devices = mutableMapOf<String, Device>()
    while (true) {
        val (verb, name) = withContext(Dispatchers.IO) { readlnOrNull() }?.split(" ") ?: break
        if (verb == "launch") devices[name] = launchDevice(url, File(directory, name), token)
        val device = devices.getValue(name)
        val reply = when (verb) {
            "state" -> device.state()
            "page" -> device.pages()
            "save" -> device.save()
            "quit" -> device.levada.close()
            else -> ""
        }
        println("reply: $reply")
    }
}

private suspend fun CoroutineScope.launchDevice(url: String, directory: File, token: String): Device {
    val shown = CompletableDeferred<String>()
    val device = Device(Levada.open(listOf(url), directory, "1") { shown.await() })
    launch {
        device.levada.watch(Queries.forms()).collect {
            device.latest = it
            device.edits += it.rows.map(::edit)
            shown.complete(token)
        }
    }
    shown.await()
    return device
}

private fun edit(row: FormRow) = FormTable.update(
    id = row.id,
    title = row.title,
    points = row.points,
    budget = Value(row.budget),
    starts = row.starts,
    ratio = Value(row.ratio),
    mood = row.mood,
    hours = row.hours,
    secret = row.secret,
)

private class Device(val levada: Levada) {
    val edits = mutableListOf<Op>()
    lateinit var latest: QueryResult<FormRow>

    suspend fun state(): String {
        levada.catchUp()
        val state = when (val result = latest) {
            is QueryResult.Complete -> "complete"
            is QueryResult.Partial -> "partial"
            is QueryResult.Refused -> result.error.code
        }
        return "$state ${levada.status.value.outdated?.code.orEmpty()}"
    }

    suspend fun pages() =
        (latest.rows + levada.get(Queries.forms(after = latest.rows.last()))).joinToString(" ") { "${it.id}" }

    suspend fun save(): String {
        val conditional = latest.rows.map { edit(it).ifUnchanged("title", "budget", "starts", "ratio", "hours") }
        val ops = edits + conditional + latest.rows.map { Op.update("form", it.literals) }
        edits.clear()
        val outcome = levada.write(ops).outcome()
        return if (outcome is Outcome.Saved) "saved" else "$outcome"
    }
}
