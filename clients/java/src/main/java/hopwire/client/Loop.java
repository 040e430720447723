package hopwire.client;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The one thread on which a client's state changes, so that it needs no locks.
 *
 * <p>It is never shut down, since every call must get its answer. Its thread ends when it is idle.
 */
final class Loop implements Executor {
  /** A time before any that {@link #now} gives, from which one can still subtract. */
  static final long NEVER = Long.MIN_VALUE / 2;

  static final long TICK_MS = 100;

  private static final long ORIGIN = System.nanoTime();

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, Loop::daemon);

  Loop() {
    executor.setKeepAliveTime(1, TimeUnit.SECONDS);
    executor.allowCoreThreadTimeOut(true);
    executor.setRemoveOnCancelPolicy(true);
  }

  /** Milliseconds, on a clock that never goes back. */
  static long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - ORIGIN);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  void after(long ms, Runnable task) {
    executor.schedule(task, ms, TimeUnit.MILLISECONDS);
  }

  /** Ticks that a stall of this process has missed are not made up for. */
  Future<?> onEveryTick(Runnable task) {
    return executor.scheduleWithFixedDelay(task, 0, TICK_MS, TimeUnit.MILLISECONDS);
  }

  private static Thread daemon(Runnable task) {
    Thread thread = new Thread(task, "hopwire-client");
    thread.setDaemon(true);
    return thread;
  }
}
