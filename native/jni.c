//go:build jni || android

/* levada.h for packages/kotlin. Texts pass as bytes, since the UTF-8 of JNI's strings is not the standard one.
 *
 * No thread of the library's enters the JVM. A wake puts its tag in a pipe, which one thread of the JVM's reads. A client has
 * at most one wake under way, so the pipe never fills. */
#include <errno.h>
#include <fcntl.h>
#include <jni.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "levada.h"

static int wakes[2];

JNIEXPORT jint JNI_OnLoad(JavaVM *vm, void *reserved) {
  if (pipe(wakes) != 0) return JNI_ERR;
  fcntl(wakes[0], F_SETFD, FD_CLOEXEC);
  fcntl(wakes[1], F_SETFD, FD_CLOEXEC);
  return JNI_VERSION_1_6;
}

static void wake(int64_t tag, void *context) {
  while (write(wakes[1], &tag, sizeof tag) < 0 && errno == EINTR) continue;
}

/* Both of these return NULL only with an exception pending. */

static char *to_text(JNIEnv *env, jbyteArray bytes) {
  jsize length = (*env)->GetArrayLength(env, bytes);
  char *text = calloc((size_t)length + 1, 1);
  if (text == NULL) (*env)->ThrowNew(env, (*env)->FindClass(env, "java/lang/OutOfMemoryError"), "for a request");
  else (*env)->GetByteArrayRegion(env, bytes, 0, length, (jbyte *)text);
  return text;
}

static jbyteArray take_text(JNIEnv *env, char *text) {
  jsize length = (jsize)strlen(text);
  jbyteArray bytes = (*env)->NewByteArray(env, length);
  if (bytes != NULL) (*env)->SetByteArrayRegion(env, bytes, 0, length, (jbyte *)text);
  levada_free(text);
  return bytes;
}

JNIEXPORT jbyteArray Java_levada_Native_open(JNIEnv *env, jobject self, jbyteArray options, jlong tag) {
  char *text = to_text(env, options);
  jbyteArray reply = text == NULL ? NULL : take_text(env, levada_open(text, wake, tag, NULL));
  free(text);
  return reply;
}

JNIEXPORT jbyteArray Java_levada_Native_call(JNIEnv *env, jobject self, jlong client, jbyteArray request) {
  char *text = to_text(env, request);
  jbyteArray reply = text == NULL ? NULL : take_text(env, levada_call((levada_client)client, text));
  free(text);
  return reply;
}

JNIEXPORT jbyteArray Java_levada_Native_events(JNIEnv *env, jobject self, jlong client) {
  return take_text(env, levada_events((levada_client)client));
}

JNIEXPORT void Java_levada_Native_close(JNIEnv *env, jobject self, jlong client) { levada_close((levada_client)client); }

JNIEXPORT jlong Java_levada_Native_nextWake(JNIEnv *env, jobject self) {
  int64_t tag = 0;
  while (read(wakes[0], &tag, sizeof tag) < 0 && errno == EINTR) continue;
  return tag;
}
