// What `lab/measure/nuisances` lets a member run.
@object class Spinner {
  turns: i64 = 0;

  @create open(): void {}

  @message("members") spin(): void {
    while (this.turns != i64.MIN_VALUE) this.turns |= 1;
  }
}
