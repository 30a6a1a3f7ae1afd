package io.chainfs.storage.chain;

import io.netty.util.collection.LongObjectHashMap;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Divides a budget equally among the backlogged clients, and each client's share equally among its
 * backlogged streams. Other streams have a small window that they rarely fill.
 *
 * <p>A share is never less than a quantum, because small packets would make overload more expensive
 * per byte. If the budget has fewer quanta than there are backlogged streams, heads admit the
 * streams in round-robin order of their clients. Other members admit all: if they too held credit
 * for streams that wait elsewhere, two nodes could wait for each other.
 *
 * <p>A log whose backlog is a multiple of the others' mean has that <i>weight</i>, and its turn has
 * as many quanta. With equal turns, a busy log would get the rate of the others, and fall behind
 * until they had all caught up. See journal/dense-failures.md.
 */
final class CreditAllocator {
  private static final int MIN_WINDOW_BYTES = 4 << 10;
  private static final int MAX_QUANTUM_BYTES = 32 << 10;
  private static final int MAX_IDLE_WINDOW_BYTES = 64 << 10;

  /** The windows of streams that are not backlogged add up to this many budgets. */
  private static final int OVERCOMMIT_FACTOR = 4;

  private static final int MAX_WEIGHT = 16;

  /** The backlogged streams of one client. */
  private static final class Client {
    final Set<CreditWindow> waitingWindows = new LinkedHashSet<>();
    int admittedCount;
  }

  private final CreditBudget budget;
  private final long maxWindowBytes;
  private final long quantumBytes;
  private final boolean head;
  private final LongObjectHashMap<Client> clientsById = new LongObjectHashMap<>();

  /** The clients that have a waiting stream and are below their own limit. */
  private final Set<Client> readyClients = new LinkedHashSet<>();

  private int windowCount;
  private int admittedCount;

  // The streams whose writers report a backlog, and the sum of those reports.
  private int reportedBacklogCount;
  private long reportedBacklogBytes;

  CreditAllocator(CreditBudget budget, long maxWindowBytes, boolean head) {
    this.budget = budget;
    this.maxWindowBytes = maxWindowBytes;
    this.head = head;
    quantumBytes =
        Math.max(MIN_WINDOW_BYTES, Math.min(MAX_QUANTUM_BYTES, budget.getTotalBytes() / 2));
  }

  CreditBudget getBudget() {
    return budget;
  }

  long getOverloadNanos() {
    if (!readyClients.isEmpty()) {
      budget.recordOverload();
    }
    return budget.getOverloadNanos();
  }

  boolean hasBackloggedClients() {
    return !clientsById.isEmpty();
  }

  void addWindowCount(int count) {
    windowCount += count;
  }

  /** Replaces one stream's reported backlog. */
  void replaceBacklog(int oldBytes, int newBytes) {
    reportedBacklogCount += Integer.signum(newBytes) - Integer.signum(oldBytes);
    reportedBacklogBytes += newBytes - oldBytes;
  }

  private int computeWeight(int backlogBytes) {
    if (backlogBytes == 0 || reportedBacklogCount == 1) {
      return 1;
    }
    long meanBytes = (reportedBacklogBytes - backlogBytes) / (reportedBacklogCount - 1);
    return (int)
        Math.max(1, Math.min(MAX_WEIGHT, backlogBytes / Math.max(quantumBytes, meanBytes)));
  }

  /** Returns the least window of a member that is no head, or 0. It covers the head's grant. */
  long getMinWindowBytes(int backlogBytes) {
    return head || backlogBytes == 0 ? 0 : computeWeight(backlogBytes) * quantumBytes;
  }

  /**
   * A member's window must not split the quantum that its head grants. A client cannot extend its
   * share with the windows of streams that are briefly idle.
   */
  long getIdleWindowBytes(long clientId) {
    Client client = clientsById.isEmpty() ? null : clientsById.get(clientId);
    if (client != null && !client.waitingWindows.isEmpty()) {
      return MIN_WINDOW_BYTES;
    }
    long shareBytes = OVERCOMMIT_FACTOR * budget.getTotalBytes() / Math.max(1, windowCount);
    if (head && !clientsById.isEmpty()) {
      // With more than a backlogged client's share, a stream would bypass admission. Its bytes
      // would then enlarge the budget, and so this window, at the expense of other heads.
      shareBytes = Math.min(shareBytes, budget.getTotalBytes() / clientsById.size());
    }
    return Math.max(
        head ? MIN_WINDOW_BYTES : quantumBytes, Math.min(shareBytes, MAX_IDLE_WINDOW_BYTES));
  }

  /** Returns the window of an admitted stream that counts as {@code shareCount} streams. */
  long getShareBytes(long clientId, int shareCount) {
    Client client = getClient(clientId);
    long clientBytes =
        Math.min(budget.getClientBytes(), budget.getTotalBytes() / clientsById.size());
    int streamCount = client.admittedCount + client.waitingWindows.size();
    return Math.min(shareCount * Math.max(quantumBytes, clientBytes / streamCount), maxWindowBytes);
  }

  /** Admits a stream unless it would overtake another or exceed a limit. */
  boolean tryAdmit(long clientId) {
    Client client = clientsById.get(clientId);
    if (client != null
        && (!client.waitingWindows.isEmpty() || client.admittedCount >= getClientLimit())) {
      return false;
    }
    if (!readyClients.isEmpty() || admittedCount >= getTotalLimit()) {
      return false;
    }
    getClient(clientId).admittedCount++;
    admittedCount++;
    budget.setBackloggedClientCount(clientsById.size());
    return true;
  }

  /** Returns whether an admitted stream should get no more credit, so that another can. */
  boolean mustYield(long clientId) {
    Client client = getClient(clientId);
    return !readyClients.isEmpty()
        || !client.waitingWindows.isEmpty()
        || admittedCount > getTotalLimit()
        || client.admittedCount > getClientLimit();
  }

  /** Returns whether an admitted stream without unacked bytes may keep its share for a while. */
  boolean hasSpareQuanta() {
    return admittedCount <= getTotalLimit() - getTotalLimit() / 2;
  }

  void addWaiting(CreditWindow window) {
    getClient(window.getClientId()).waitingWindows.add(window);
    updateClient(window.getClientId());
  }

  void removeWaiting(CreditWindow window) {
    getClient(window.getClientId()).waitingWindows.remove(window);
    updateClient(window.getClientId());
  }

  void removeAdmitted(long clientId, int shareCount) {
    getClient(clientId).admittedCount -= shareCount;
    admittedCount -= shareCount;
    updateClient(clientId);
  }

  private void updateClient(long clientId) {
    Client client = getClient(clientId);
    updateReadiness(client);
    if (client.admittedCount == 0 && client.waitingWindows.isEmpty()) {
      clientsById.remove(clientId);
    }
    while (!readyClients.isEmpty() && admittedCount < getTotalLimit()) {
      admitNextStream();
    }
    budget.setBackloggedClientCount(clientsById.size());
  }

  private void admitNextStream() {
    Client client = readyClients.iterator().next();
    CreditWindow window = client.waitingWindows.iterator().next();
    readyClients.remove(client);
    client.waitingWindows.remove(window);
    // Unless another client waits, the stream has no turn to defend, and its client's limit holds.
    int weight = readyClients.isEmpty() ? 1 : computeWeight(window.getBacklogBytes());
    int shareCount = (int) Math.max(1, Math.min(weight, getTotalLimit() / 2));
    client.admittedCount += shareCount;
    admittedCount += shareCount;
    updateReadiness(client);
    window.onAdmitted(shareCount, weight > 1 ? weight * quantumBytes : 0);
  }

  private void updateReadiness(Client client) {
    if (!client.waitingWindows.isEmpty() && client.admittedCount < getClientLimit()) {
      readyClients.add(client);
    } else {
      readyClients.remove(client);
    }
  }

  private Client getClient(long clientId) {
    Client client = clientsById.get(clientId);
    if (client == null) {
      client = new Client();
      clientsById.put(clientId, client);
    }
    return client;
  }

  private long getTotalLimit() {
    return countQuanta(budget.getTotalBytes());
  }

  private long getClientLimit() {
    return countQuanta(budget.getClientBytes());
  }

  private long countQuanta(long byteCount) {
    return head ? Math.max(1, byteCount / quantumBytes) : Long.MAX_VALUE;
  }
}
