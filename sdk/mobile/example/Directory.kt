// How an Android app uses the directory. Every call blocks, so make them on Dispatchers.IO or in a Worker.
package example

import keyferry.Answer
import keyferry.Call
import keyferry.Change
import keyferry.Keyferry
import keyferry.Options
import keyferry.Tokens
import java.io.Closeable
import java.io.File
import java.security.MessageDigest

/** Pass the public.json from the app's assets, and a file in Context.noBackupFilesDir. */
class Directory(bundle: ByteArray, private val state: File, tokens: Tokens) : Closeable {
    val client = Keyferry.open(Options(bundle, state.path, tokens))

    /** Returns a user's key, or null if the directory proves that there is none. */
    fun keyOf(user: String): ByteArray? {
        val answer = lookUp(user)
        if (suspect(answer)) throw SecurityException("have the user check this key another way")
        return if (answer.found) answer.value ?: ByteArray(0) else null
    }

    /** Says that the user has checked a key in another way, after [catchUp] showed that a recovery may have revived it. */
    fun trust(user: String, key: ByteArray?) {
        val answer = lookUp(user)
        if (answer.value.contentEquals(key)) client.acknowledgeAnswer(answer)
        oldNote(user.toByteArray(), key).delete()
    }

    private fun suspect(answer: Answer) = answer.reverted || oldNote(answer.label, answer.value).exists()

    /** Release 0.7.0 of this app distrusted a value by this file, which counts until the user has checked it. A new app needs none. */
    private fun oldNote(label: ByteArray, value: ByteArray?): File {
        val digest = MessageDigest.getInstance("SHA-256").digest(byteArrayOf(label.size.toByte()) + label + (value ?: ByteArray(0)))
        return File("${state.path}.distrusted-${digest.joinToString("") { "%02x".format(it) }}")
    }

    private fun lookUp(user: String): Answer = try {
        client.lookup(null, user.toByteArray())
    } catch (thrown: Exception) {
        Keyferry.explain(thrown).answer ?: throw thrown // which has reverted set
    }

    /**
     * Adds a key to the user's list, keeping whatever their other devices add meanwhile. After a failure or a crash the key may
     * have been saved and then revoked, so call it again only if the user asks. examples/messenger shows how to find out.
     */
    fun addKey(user: String, key: ByteArray) {
        var previous = client.own(null, user.toByteArray())
        var tries = 10 // a thief with the user's token could win every race
        while (true) {
            val kept = previous.value?.takeUnless { suspect(previous) } ?: ByteArray(0) // a recovery may have revived a revoked key
            if (key.toList() in kept.toList().chunked(key.size)) return
            try {
                client.acknowledgeAnswer(client.replace(null, previous, kept + key))
                oldNote(previous.label, previous.value).delete() // the key alone may be that very value
                return
            } catch (thrown: Exception) {
                val failure = Keyferry.explain(thrown)
                if (failure.kind != Keyferry.KindConflict || failure.maybeSaved || --tries == 0) throw thrown
                previous = failure.winner
            }
        }
    }

    /** The body of a periodic Worker, whose onStopped cancels the call. It returns false for Result.retry(). */
    fun catchUp(call: Call, show: (Change) -> Unit): Boolean {
        val report = client.monitorWithin(call, 20_000, 1_000_000, null) // 20 s, or 1 MB
        (0 until report.changeCount()).map(report::changeAt).forEach(show)
        client.acknowledge(report)
        val failure = report.failure() ?: return true
        if (failure.kind == Keyferry.KindMisbehavior) throw SecurityException(failure.message)
        return false
    }

    override fun close() = client.close()
}
