// Runs the Kotlin example against a local cluster. The arguments are a chapter and the cluster's folder.
import example.Directory
import keyferry.Answer
import keyferry.Call
import keyferry.Failure
import keyferry.Head
import keyferry.Keyferry
import keyferry.Labels
import keyferry.Tokens
import java.io.File
import kotlin.system.exitProcess

private val user = "kotlin".toByteArray()

private fun failureOf(action: () -> Unit): Failure = Keyferry.explain(runCatching(action).exceptionOrNull() as Exception)

private fun expect(got: Any?, want: Any?) = check(got == want) { "got $got, want $want" }

private object Environment : Tokens {
    override fun lookupToken(): String = System.getenv("LOOKUP_TOKEN")
    override fun ownerToken(label: ByteArray?): String = System.getenv("OWNER_TOKEN")
}

private fun beforeMove(phone: Directory, tablet: Directory) {
    expect(phone.keyOf("kotlin"), null)
    phone.client.ownNew(user)
    phone.addKey("kotlin", "a".toByteArray())
    val first = phone.client.own(null, user)
    repeat(2) { tablet.addKey("kotlin", "b".toByteArray()) }

    val conflict = failureOf { phone.client.replace(null, first, "lost".toByteArray()) }
    expect(conflict.kind to String(conflict.winner.value), Keyferry.KindConflict to "ab")
    val forbidden = failureOf { tablet.client.replace(null, tablet.client.lookup(null, "contact-0".toByteArray()), user) }
    expect(forbidden.kind to forbidden.code, Keyferry.KindRejected to "forbidden")
    expect(failureOf { phone.client.lookup(Call().apply { cancel() }, user) }.kind, Keyferry.KindCancelled)

    val results = phone.client.sync(null, Labels().apply { add("contact-1".toByteArray()); add(ByteArray(256)) })
    expect(String(results.get(0).value), "key-1")
    expect(failureOf { results.get(1) }.kind, Keyferry.KindRejected)
    phone.client.compare(null, tablet.client.testify(null))
}

private fun afterMove(phone: Directory, tablet: Directory) {
    val inAnHour = System.currentTimeMillis() + 3_600_000
    phone.client.own(null, user)
    for (value in listOf("abc", "refused")) phone.client.expect(user, value.toByteArray(), inAnHour)
    phone.client.unexpect(user, "refused".toByteArray())
    expect(failureOf { phone.client.expect(user, user, 0) }.kind, Keyferry.KindRejected)
    tablet.addKey("kotlin", "c".toByteArray())
    val used = mutableListOf<Long>()
    expect(phone.client.monitorWithin(null, 0, 1) { _, _, bytes -> used.add(bytes) }.failure().kind, Keyferry.KindPaused)
    expect(used.last() > used.first(), true)

    val news = mutableListOf<String>()
    expect(phone.catchUp(Call()) { news.add(String(it.value)) }, true)
    expect(news, listOf("ab")) // and not "abc", which was expected
    expect(String(phone.keyOf("kotlin")!!), "abc")

    val report = phone.client.monitor(null)
    expect(listOf(report.logAt(0).history, report.changeCount(), report.changeAt(0)), listOf("closed", 0L, null))
    val answer = phone.client.lookup(null, "contact-1".toByteArray())
    expect(answer.head.log to String(answer.value), 1L to "key-1")
}

private lateinit var outbox: File

private fun beforeCrash(phone: Directory, tablet: Directory) {
    val previous = phone.client.own(null, user)
    outbox.writeText(with(previous) { "${head.log} ${head.logID} ${head.root} ${head.size} $version ${String(value)}" })
    phone.client.replace(null, previous, "abcd".toByteArray())
    tablet.addKey("kotlin", "e".toByteArray())
}

private fun afterCrash(phone: Directory, tablet: Directory) {
    val fields = outbox.readText().split(" ")
    val stored = Answer().apply {
        head = Head().apply { log = fields[0].toLong(); logID = fields[1]; root = fields[2]; size = fields[3].toLong() }
        label = user; version = fields[4].toLong(); value = fields[5].toByteArray(); found = true
    }
    val saved = phone.client.replace(null, stored, "abcd".toByteArray())
    expect(saved.version to String(tablet.keyOf("kotlin")!!), stored.version + 1 to "abcde")
    phone.client.acknowledgeAnswer(saved)
    expect(failureOf { phone.client.replace(null, stored, "abcd".toByteArray()) }.kind, Keyferry.KindConflict)

    val report = phone.client.monitorWithin(null, 0, 0) { _, _, _ -> error("the progress bar is gone") }
    expect(report.failure()?.message, null)
    repeat(50) { phone.client.lookup(null, user) }
    expect(report == phone.client.monitor(null) || Call() == Call(), false)
}

private fun beforeTheft(phone: Directory, tablet: Directory) {
    phone.addKey("kotlin", "p".toByteArray())
    tablet.addKey("kotlin", "t".toByteArray())
}

private fun revocation(phone: Directory, tablet: Directory) {
    phone.client.acknowledgeAnswer(phone.client.replace(null, phone.client.own(null, user), "p".toByteArray()))
    expect(String(tablet.keyOf("kotlin")!!), "p")
}

private fun afterRecovery(phone: Directory, tablet: Directory) {
    for (device in listOf(phone, tablet)) expect(device.catchUp(Call()) {}, true)
    expect(runCatching { tablet.keyOf("kotlin") }.exceptionOrNull() is SecurityException, true)
    tablet.client.acknowledgeAnswer(tablet.client.own(null, user)) // which nobody has checked
    phone.addKey("kotlin", "r".toByteArray())
    expect(String(phone.keyOf("kotlin")!!), "r")
    tablet.trust("kotlin", "pt".toByteArray())
    expect(runCatching { tablet.keyOf("kotlin") }.exceptionOrNull() is SecurityException, true)
    tablet.trust("kotlin", "r".toByteArray())
    expect(String(tablet.keyOf("kotlin")!!), "r")
}

private val chapters = listOf(::beforeMove, ::afterMove, ::beforeCrash, ::afterCrash, ::beforeTheft, ::revocation, ::afterRecovery)

private fun tell(chapter: String, dir: String) {
    outbox = File(dir, "outbox")
    val open = { name: String -> Directory(File(dir, "public.json").readBytes(), File(dir, "$name.state"), Environment) }
    open("phone").use { phone ->
        expect(failureOf { open("phone") }.kind, Keyferry.KindState)
        open("tablet").use { tablet -> chapters.first { it.name == chapter }(phone, tablet) }
    }
}

// A desktop JVM would wait for ever for any of Go's threads that has called back into it.
fun main(args: Array<String>) {
    val outcome = runCatching { tell(args[0], args[1]) }.onFailure { it.printStackTrace() }
    exitProcess(if (outcome.isSuccess) 0 else 1)
}
