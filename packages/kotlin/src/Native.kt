package levada

import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.atomic.AtomicLong
import kotlin.concurrent.thread

/** native/jni.c. */
internal object Native {
    external fun open(options: ByteArray, tag: Long): ByteArray

    external fun call(client: Long, request: ByteArray): ByteArray

    external fun events(client: Long): ByteArray

    external fun close(client: Long)

    external fun nextWake(): Long
}

/** One client of levada.h. Its calls wait for the disk. [onWake] says that there are events, and must not wait. */
internal class NativeClient(options: Fields, onWake: () -> Unit) {
    private val tag = lastTag.incrementAndGet()
    private val handle: Long

    init {
        loaded.value
        handle = reply(Native.open(Json.of(options).text.toByteArray(), tag)).count("client")
        wakers[tag] = onWake
    }

    fun call(request: Fields): Fields = reply(Native.call(handle, Json.of(request).text.toByteArray()))

    fun events(): List<Fields> = trusted(Json(String(Native.events(handle))).value)

    fun close() {
        Native.close(handle)
        wakers.remove(tag)
    }

    private fun reply(text: ByteArray): Fields = trusted<Fields>(Json(String(text)).value).apply {
        error()?.let { throw it }
    }

    private companion object {
        val lastTag = AtomicLong()
        val wakers = ConcurrentHashMap<Long, () -> Unit>()
        val loaded = lazy {
            try {
                System.loadLibrary("levada")
                Native.close(0) // which only a library with JNI has
            } catch (error: UnsatisfiedLinkError) {
                throw LevadaException("no_library", "put the native library in your app as docs/phones.md says: $error")
            }
            thread(name = "levada-wakes", isDaemon = true) { while (true) wakers[Native.nextWake()]?.invoke() }
        }
    }
}
