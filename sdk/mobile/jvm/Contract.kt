// Takes the steps of the contract with the Kotlin client. The argument is a folder that js/test/contract.js has prepared.
import keyferry.Answer
import keyferry.Head
import keyferry.Keyferry
import keyferry.Options
import keyferry.Report
import keyferry.Tokens
import java.io.File
import kotlin.system.exitProcess

private fun rebuilt(from: Answer) = Answer().apply {
    head = Head().apply { log = from.head.log; logID = from.head.logID; root = from.head.root; size = from.head.size }
    label = from.label; version = from.version; value = from.value; found = from.found; outcome = from.outcome
}

private class Device(val state: File, val label: ByteArray, val tokens: List<String>) : Tokens {
    @Volatile private var offline = false
    private var phone = open()
    private var last: Answer? = null
    private var kept: Answer? = null
    private var report: Report? = null

    private fun open() = Keyferry.open(Options(state.resolveSibling("public.json").readBytes(), state.path, this))

    override fun lookupToken() = if (offline) error("offline") else tokens[0]
    override fun ownerToken(label: ByteArray?) = if (offline) error("offline") else tokens[1]

    private fun answered(answer: Answer): String {
        last = answer
        return if (answer.found) "${answer.version} ${String(answer.value)}" else "absent"
    }

    private fun monitor(): String = with(phone.monitor(null)) {
        report = this
        val values = (0 until changeCount()).map { String(changeAt(it).value) }
        failure()?.run { "$kind $code" } ?: (listOf("changes") + values).joinToString(" ")
    }

    private fun call(name: String, argument: String): String {
        when (name) {
            "lookup" -> return answered(phone.lookup(null, label))
            "version" -> return answered(phone.lookupVersion(null, 0, label, argument.toLong()))
            "own" -> return answered(phone.own(null, label))
            "save" -> return answered(phone.replace(null, phone.own(null, label), argument.toByteArray()))
            "replace" -> return answered(phone.replace(null, kept, argument.toByteArray()))
            "monitor" -> return monitor()
            "ownNew" -> phone.ownNew(label)
            "disown" -> phone.disown(label)
            "expect" -> phone.expect(label, argument.toByteArray(), System.currentTimeMillis() + 3_600_000)
            "acknowledge" -> phone.acknowledgeAnswer(last)
            "dismiss" -> phone.acknowledge(report)
            "restart" -> { phone.close(); phone = open() }
            "keep" -> kept = rebuilt(last!!)
            "offline", "online" -> offline = name == "offline"
            else -> return "no such call"
        }
        return "ok"
    }

    fun take(name: String, argument: String): String = try {
        call(name, argument)
    } catch (thrown: Exception) {
        with(Keyferry.explain(thrown)) { "$kind ${winner?.let(::answered) ?: code}${if (maybeSaved) " maybe-saved" else ""}" }
    }
}

// As in Story.kt, only exitProcess ends a JVM into which Go has called.
fun main(args: Array<String>) {
    val devices = mutableMapOf<String, Device>()
    val outcome = runCatching {
        for (step in File(args[0], "steps").readLines().map { it.split("\t") }) {
            val (name, label, call, argument) = step
            println(devices.getOrPut(name) { Device(File(args[0], name), label.toByteArray(), step.drop(4)) }.take(call, argument))
        }
    }.onFailure { it.printStackTrace() }
    exitProcess(if (outcome.isSuccess) 0 else 1)
}
