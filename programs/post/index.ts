// A program for the tests of shares and quotas. Any member may send any of its messages.

const YEAR: i64 = 365 * 86_400_000;

@object class Box {
  text: string = "";
  got: Tally = new Tally();

  @create("members") open(): void {}

  /** Its argument is carried along, and kept in its record. */
  @message("members") look(ballast: string = ""): i32 {
    return this.text.length;
  }

  @message("members") write(boxes: Ref<Box>[], bytes: i32): void {
    for (let index = 0; index < boxes.length; index++) boxes[index].get().text = "x".repeat(bytes);
  }

  /** Sends a letter whose handler adds to each of `others`. */
  @message("members") tell(target: Ref<Box>, others: Ref<Box>[] = []): void {
    send(target).hear(others);
  }

  @message("members") hear(others: Ref<Box>[] = []): void {
    this.got.add(1);
    for (let index = 0; index < others.length; index++) others[index].get().got.add(1);
  }

  /** Sends a letter whose handler sets so many timers. */
  @message("members") ask(target: Ref<Box>, timers: i32): void {
    send(target).remind(timers);
  }

  @message("members") remind(timers: i32): void {
    const due = now() + YEAR;
    for (let count = 0; count < timers; count++) sendAt(Ref.to(this), due).hear([]);
  }

  /** Does some work, writes so many bytes, and comes round again. */
  @message("members") repeat(work: i32, bytes: i32 = 0): i32 {
    let sum = 0;
    for (let step = 0; step < work; step++) sum = (sum * 31 + step) & 0xffff;
    this.got.add(1);
    if (bytes > 0) this.text = "x".repeat(bytes);
    send(Ref.to(this)).repeat(work, bytes);
    return sum;
  }
}
