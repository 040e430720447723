// A package. The test that runs this program installs it in node_modules.

const OVERDRAFT = 3_000_000_000;

export function lowestOf(): i64 {
  const lowest = -OVERDRAFT;
  return lowest;
}

export function isNamed(name: string): bool {
  return name ? true : false;
}

export function stepsTaken(): i64 {
  const counts: i64[] = [0, 0];
  let at = 0;
  counts[at++] += 1;
  return at;
}

@object export class Rule {
  @create open(): string {
    send(Ref.to(this)).hear();
    return "rule";
  }

  @message hear(): void {}
}
