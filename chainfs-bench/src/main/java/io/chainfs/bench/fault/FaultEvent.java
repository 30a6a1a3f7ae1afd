package io.chainfs.bench.fault;

import io.chainfs.bench.support.ClusterControl.Node;
import io.chainfs.bench.support.OptionValues;
import io.chainfs.bench.support.Report;
import java.util.List;

/** A fault that was injected {@code seconds} after the start of the measurement. */
public record FaultEvent(double seconds, Fault.Action action, List<Node> nodes) {
  public String getLabel() {
    if (nodes.isEmpty()) {
      return OptionValues.formatEnum(action);
    }
    String subject = nodes.size() == 1 ? nodes.get(0).name() : nodes.size() + " nodes";
    return OptionValues.formatEnum(action) + " " + subject;
  }

  public Report toReport() {
    return new Report()
        .put("time_s", seconds)
        .put("action", OptionValues.formatEnum(action))
        .putStrings("nodes", nodes.stream().map(Node::name).toList());
  }
}
