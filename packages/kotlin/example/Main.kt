import java.io.File
import kotlin.random.Random
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.flow.distinctUntilChangedBy
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import levada.Levada
import levada.Outcome
import levada.QueryResult
import schema.IssueTable
import schema.ProjectIssuesItem
import schema.Queries

const val USER = 1L
const val PROJECT = 2L

fun main(urls: Array<String>): Unit = runBlocking(Dispatchers.IO) {
    val levada = Levada.open(urls.toList(), File(".levada"), user = "$USER") { demoToken() }
    launch {
        levada.status.distinctUntilChangedBy {
            it.connected
        }.collect { println(if (it.connected) "Online" else "Offline") }
    }
    launch { levada.watch(Queries.projectIssues(project = PROJECT, limit = 5)).collect(::draw) }

    for (title in generateSequence(::readlnOrNull)) {
        val id = Random.nextLong(1L shl 40, 1L shl 53)
        val write = levada.write(IssueTable.insert(id = id, projectId = PROJECT, creatorId = USER, title = title))
        launch { println(describe(write.outcome(), title)) }
    }
    coroutineContext.cancelChildren()
    levada.close()
}

/** A real app asks its own backend. */
fun demoToken() = ProcessBuilder("levada", "token", "--user", "$USER").start().inputStream.reader().readText().trim()

fun draw(result: QueryResult<ProjectIssuesItem>) {
    if (result is QueryResult.Refused) println(result.error)
    println(result.rows.joinToString("") { "\n  ${it.title} (${it.assignee?.name ?: "nobody"})" })
}

fun describe(outcome: Outcome, title: String) = when (outcome) {
    is Outcome.Saved -> "Saved: $title"
    is Outcome.Rejected -> "Not saved: $title: ${outcome.error.message}"
    is Outcome.Held -> "Held after a restore: $title"
    is Outcome.Unknown -> "Not known to be saved: $title"
}
